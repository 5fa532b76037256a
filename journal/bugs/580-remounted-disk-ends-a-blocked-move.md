# The remedy for `move_blocked` deleted the only copies

**Found by** the testers of the core and of the operator's tools (models). With `--replicas 1`, a node started without its second disk, and
`node remove` or rebalancing reported `move_blocked`. After the advised restart with that disk, the move ended within a second, and the node
deleted its containers. Up to 30 of 60 files gave `EIO`.

**Cause.** `FindNodeBlockingMove` combined the leaving node's current report, with no failed disk, and the target's `unrepairable` verdicts from before the restart.

**Fix.** A verdict ends no move. While a voter has an unrepairable chunk, a leaving node stays unless the operator has accepted the loss of its data.
This replaces the rule of [219](../decisions/219-lost-chunks.md). A repair that succeeds for an unrepairable chunk resets all verdicts, and `node remove`
fails only after 5 s of blocking, so that the command succeeds right after the restart.

**Rejected.** Resetting the verdicts when a source restarts would leave [581](581-disk-detaches-during-a-move.md) and
[582](582-damaged-store-on-a-leaving-node.md). A node cannot prove that none of its disks has a copy.

**Cost.** A chunk that is really lost also blocks the moves of its shard, and so all rebalancing, until its files are deleted or rewritten.
A leaving node that restarts meanwhile compacts none of its older containers. No format changes.

**Test.** `LeavingHolderTest.BlockedMoveFetchesTheChunksOfARemountedDisk`. The two `BlockedMoveEndsOnce` cases check the remedies for a real loss.
