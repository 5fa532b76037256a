# A blocked move kept other groups at one voter

**Found by** an independent tester (a model), as a regression of [580](580-remounted-disk-ends-a-blocked-move.md). A pool of one node with a lost chunk grew to two nodes, and then to three.
Its control and metadata shards kept their sole voter.

**Cause.** No rebalancing starts while any shard moves, and a blocked move now lasts until an operator acts.

**Fix.** A blocked move delays only the chunk shards. That costs nothing.

**Test.** `test_a_blocked_move_lets_the_metadata_shards_grow`.

**What remains.** Chunk shards still gain no voters meanwhile. The same tester found that a leaving replica sweeps no epoch, so its node verifies no container after a restart.
It then frees none of them, and with `--replicas 1` and a damaged store it recovers no chunks of its other shards. The evidence would have to be kept for each shard.
We kept the fix of 580, because the older bug deleted chunks. `test_a_blocked_move_lets_its_restarted_node_reclaim_space` is expected to fail.
