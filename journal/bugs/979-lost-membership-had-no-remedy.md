# A restored shard waited for a running node, and `status` named no remedy

**Found by** an independent tester (a model). A pool grew from three nodes to six. Then two were restored from before that, and the new ones were emptied. Some shards had no leader, and no warning named a node.

**Cause.** A restored voter awaits the membership that followed the removal of another, and the disks that had it are gone. The wait is right. But `restart_wait` names only nodes that are down, and a restored disk counts as intact for `majority_lost`.

**Fix.** `status` shows `majority_lost` for such a voter, if all nodes have been up for 10 s and none has a later membership. Its remedy, `confirm-disk --accept-data-loss`, ends the wait. [991](991-majority-lost-in-a-partition.md) narrows that condition.

**Cost.** None.

**Test.** `PoolWarningsTest.RestoredVoterThatAwaitsALostMembershipHasLostItsMajority`.
