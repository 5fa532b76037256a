# `gc --wait` raced with the removal or split of a replica

In a healthy pool, `gc --wait` exited 1 with "1 containers with garbage could not be compacted". That failed `test_either_history_can_be_kept_although_their_splits_differ[False]` in 4 of 32 runs on a disk, and in none of 47 on tmpfs. An independent tester of the operator's tools found the cause. No data was lost.

**Cause.** The control leader calls a map settled once it has no move. The former holders may then not have applied that map, and often receive it with the poll that the command triggers. A node closes a moved replica, flushes its store, and only then forgets the shard. In between, no container can be removed, and both passes of the node's `Settle` fell into that interval. Likewise, a node whose router had a split before its replicas did failed with "version 5 of the shard map has no shard 3".

**Fix.** The reconciler now serves `SettleChunksRequest`. It first waits until the replicas follow the router's map, and settles again if the set of replicas has changed during the call. So the command also frees the space of the moved replicas, which it could miss before.

**Rejected.** The control leader could report `is_settled` only once every node has applied the map. A node that cannot store the map, as on a full first disk, would then block the command for ever, and would never be asked to compact. Now that node compacts after 10 s, and the command names it. The 10 s are checked only between attempts to apply the map, so they do not limit a slow removal.

**Cost.** The command lasts as long as the removals, one store flush each. No message changes.

**Tests.** `test_gc_during_map_changes.py` has one test for each symptom. Both fail on release 0.4.0.
