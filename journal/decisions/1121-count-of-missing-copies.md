# Status counts the chunks that lack a copy

**Problem.** `repair_count` sums the repair queues of the nodes that answer. A dead holder without a successor has no queue, so a pool that was too full to heal reported no missing copy.

**Decision.** `CountMissingCopies` derives the figures from the counters that nodes already report, so it needs no new message and works with nodes of 0.3.0.
For each shard it takes the `replica_count` replicas that lack the fewest chunks. A node that is down lacks all of them, and a leaving node counts with the copies that it still has.

**Limit.** Counters do not name chunks. If two replicas lack different chunks, the count of chunks is too low, by at most a factor of the replica count. `fsck` compares the chunks themselves.

**Test.** `test_status_counts_the_copies_of_a_dead_node`.
