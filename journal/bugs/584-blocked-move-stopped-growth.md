# A blocked move kept other groups at one voter

**Found by** an independent tester (a model), as a regression of [580](580-remounted-disk-ends-a-blocked-move.md). A pool of one node with a lost chunk grew to two nodes, and then to three.
Its control and metadata shards kept their sole voter.

**Cause.** No rebalancing starts while any shard moves, and a blocked move now lasts until an operator acts.

**Fix.** A blocked move delays only the chunk shards. That costs nothing.

**Test.** `test_a_blocked_move_lets_the_metadata_shards_grow`.

**What remained** is fixed in [602](602-blocked-move-stalled-its-node.md).
