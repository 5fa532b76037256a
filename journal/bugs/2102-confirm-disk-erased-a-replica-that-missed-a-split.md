# One `confirm-disk` erased the replica of a node that had missed a split

An independent tester of the operator's tools stopped one node during a split, emptied the other two, started the first, and confirmed the others 0.4 s later. The running node discarded its intact chunk indexes, and `fsck` named 9 to 12 of 24 old files as damaged, in 5 of 5 runs.

**Cause.** The survivor still had the parent shard, so it did not respond to the recovery of the halves. The confirmation waited only for nodes outside the replica's membership, and an emptied replica starts with the initial voters, which include the survivor.

**Fix.** [A confirmation waits for every running node](../decisions/2105-confirm-disk-gives-up-only-dead-nodes.md) to which the map assigns the shard, or that has a replica of an ancestor or a descendant.

**Tests.** `test_confirmation_waits_for_a_survivor_that_has_missed_a_split` keeps the survivor from storing the map, so it needs no timing. It fails on release 0.4.0. `RaftConfirmDiskTest.WaitsForASurvivorThatHasMissedASplit` covers the core.
