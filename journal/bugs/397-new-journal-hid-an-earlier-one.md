# `drain` exited 0 on a new journal while the earlier one held a synced write

**Found by** an independent tester (a model), in two ways: the new journal's first mount ended while the pool had no quorum, or the earlier mount
was stopped by `SIGSTOP`.

**Cause.** A shard looked for another journal of the host ([382](382-drain-after-a-loss.md)) only in mount epoch 1, and ignored one that had a connection.

**Fix.** The superblock says that the journal is new until all shards have answered one mount, and each registration carries that. The
shard pings a connected journal of the same host that owns files, and counts a silent one as offline. Looking at every mount would scan all hosts
for each mount of a storm, and would repeat an acknowledged error.

**Cost.** Beside a stopped mount, a new journal registers up to 1.8 s later.

**Test.** `NewJournalTest` fails without the fix. The stopped mount was checked with the tester's script.
