# Discarded nodes replaced a shard of the kept history

**Open.** In 1 of 11 runs of `test_either_history_can_be_kept_although_their_splits_differ[False]`, two files of the kept history lost a chunk each. The pool reported `data_lost`, and `fsck` named the files.

The three restored nodes were killed about 0.2 s after the later map had reached them, and one had not applied it yet. They restarted with `store.damaged`, and the test accepted their loss. The logs show for one chunk shard:

1. Three later nodes had its replica, but elected no leader.
2. Seven seconds after the restart, the first node led it with an empty log, in the first term of an accepted loss. The second node, which the later map omits for this shard, was a voter.
3. The later nodes found the fork, took their entries for given up, and rebuilt their replicas. The chunks were not adopted again.

**Not established.** The discarded nodes probably opened the shard under the restored map, which gives it the initial voters (`Reconciler::GetInitialVoters`). It is unknown why the later nodes elected no leader, why their
responses did not keep the empty log from winning, and whether splits are needed for this. `test_operator_can_keep_either_history[3-False]` runs the same procedure, and did not show it in about 75 runs.
