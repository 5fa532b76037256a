# GC waited on a slow former leader

**Found by** an independent tester (a model). After one node's link became slow during bulk writes, one GC epoch took 23 to 67 s instead of 2 s, although that node led nothing after 3 s.

**Cause.** GC reads chunk indexes and reference deltas on the bulk connection. Its router still presumed that the slow node led, so the call queued behind the attachments for that node, only to be redirected.

**Fix** (the tester's). Both read-only methods have `retries_on_slow_node`, like uploads. `PullRecount` has not: its first request scans a whole shard, and a usual epoch does not send it.

**Cost.** If a slow node cannot give up its leadership, such a read is repeated, with a timeout that doubles.

**Test.** `ShardRouterTest.GcReadsLeaveASlowFormerLeader` fails without the fix.
