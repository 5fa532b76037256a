# A move that follows the accepted loss of an index drops intact chunks (open)

**Found by** the author of [582](582-damaged-store-on-a-leaving-node.md) (a model). With `--replicas 1`, a node's store is damaged, and `node remove` is pending when the
operator runs `confirm-disk --accept-data-loss`. `fsck` then reports missing chunks, although the containers were intact.
If `confirm-disk` and `gc --wait` precede the removal, nothing is lost.

**Cause,** from the code. The shard's only voter continues with an empty index, so the target lacks no chunk and the move ends at once.
The node stores the referenced chunks of its containers again only after the recount, and only for shards that it still has.

**Not fixed.** Blocking the end of the move is not enough, because a replica that is no longer a member never sees the recount.
The change of membership would have to wait until the node has verified its containers.

**Test.** `test_a_removal_right_after_an_accepted_store_loss_keeps_the_intact_chunks`, expected to fail.
