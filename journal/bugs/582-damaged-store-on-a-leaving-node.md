# A leaving node with a damaged store deleted its intact containers

**Found by** the tester of the core (a model). With `--replicas 1`, a node restarted with a damaged RocksDB manifest during its removal.
The move ended, and all 24 files gave `EIO`.

**Cause.** The leaving replica was no longer a member, so it received no index and adopted no record. It answered "no copy", and the move ended on those verdicts.

**Fix.** The rule of [580](580-remounted-disk-ends-a-blocked-move.md) keeps the containers, but alone it would leave them unreadable. So a leaving
replica without a current index adopts every record of its shard, and the target fetches what it needs. The replica postpones its
reconciliation, which drops the unindexed copies if the move is reversed.

**Cost.** A node that restarts during a move reads that shard's garbage records once, in the containers that are due for compaction.

**Test.** `LeavingHolderTest.MoveFetchesTheContainersOfADamagedStore`.
