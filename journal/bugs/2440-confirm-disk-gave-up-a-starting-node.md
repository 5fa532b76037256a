# `confirm-disk` gave up a node that was opening its store

**Found by** an independent tester (a model) of the pool. All three nodes were killed, two stores were damaged, and all nodes were started. The intact node's store opened slowly.
`confirm-disk --accept-data-loss` for the other two returned at once, and 8 of 8 files were gone.

**Cause.** [2105](../decisions/2105-confirm-disk-gives-up-only-dead-nodes.md) counts a node as starting if it refuses a call for lack of a handler. `HiveNode::OpenStore` ran RocksDB's recovery on the main loop,
so the node answered nothing, and the survey took it for down after 2 s.

**Fix.** The store opens on a worker thread. The node's other steps between listening and serving already wait for the disk asynchronously, apart from reads of single rows.

**Rejected.** Counting a node as running if its address accepts a TCP connection: a proxy or a load balancer in front of a dead node accepts too, and the shard could then never continue.

**What remains.** A node listens only after it has read its stamps, its shard map and its revocations, because it needs the last two to judge a caller. Until then it counts as down, and so does a process that is frozen.

**Cost.** Two thread switches for each start.

**Test.** `test_confirmation_waits_for_a_survivor_that_opens_its_store` was an expected failure.
