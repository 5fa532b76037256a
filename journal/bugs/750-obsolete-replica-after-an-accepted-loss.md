# An accepted loss lets an obsolete replica replace the current ones

**Found by** an independent tester (a model), as a regression of [620](620-replicas-that-a-map-omits.md). A pool with one replica grows from 1 to 13 nodes. The first node's old disk is restored while all five voters of a metadata shard
are down, and the operator runs `confirm-disk --accept-data-loss` for it. In three runs, 7 to 12 of 120 files were lost. With one voter alive, none was.

**Cause.** The confirmation ended the wait for the nodes of the map, and the voters of an outdated log are a quorum by themselves. That needs no move: with three replicas, two restored voters of a former three replaced the three others of the present five, which we reproduced.

**Fix.** An accepted loss skips a replica while the map assigns the shard to a silent node that is no voter in that replica's log. The exception is a node in the minority of a newer membership whose majority has responded. It also skips all replicas while an unknown node announces a newer map. Every recovery now asks all assigned nodes, and the command names the silent ones.

**Rejected.** Skipping only leaving replicas would have missed the growth. Never rebuilding a returning replica would keep its bytes, but hosts would read and change the obsolete state meanwhile.

**Cost.** If such a node is gone for good, the operator must start it with an empty disk. The command waits until the node has run for 2 s. A node that reaches no newer map still takes the command as the return of the whole pool to its backup.

**Tests.** `tests/system/test_obsolete_replicas.py`.
