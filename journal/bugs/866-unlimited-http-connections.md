# Idle HTTP connections exhausted a node's descriptors

**Found by** an independent tester (a model). With a limit of 4,096 descriptors, the node exited at its next flush.

**Cause.** The library accepts every connection into a queue without a limit.

**Fix.** It stops accepting while 64 are open. Further clients wait in the kernel.

**Test.** `test_idle_http_connections_take_few_descriptors`.
