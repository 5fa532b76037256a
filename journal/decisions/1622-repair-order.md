# A node repairs the shards with the fewest copies first

**Problem.** The control leader gave the shards with the fewest live copies their targets first, but a target's repair queues shared `repair_rate` equally. A shard with one copy left
took as long as one with two.

**Decision.** A replica with more than one batch to repair asks its peers twice a second whether they have all chunks. The map cannot tell that: a dead node and the source of a balancing move are both leaving nodes.
A queue yields only while one with fewer complete peers waits for repair credits or for the rate limit. So a last copy that is unreadable blocks nothing.

**Limit.** If a node's credits cover the batches of all its queues and `repair_rate` is not reached, the queues still share the network and the disks equally.

**Wrong guesses.** The first version yielded only to a shard that the rate limit delayed, and `ANodeFirstRepairsTheShardsWithTheFewestCopies` showed no order. Two guesses blamed stale peer counts.
A trace showed the cause: a batch keeps its credit during the delay, so the urgent shards were waiting for credits, in arrival order.
