# A move that follows the accepted loss of an index drops intact chunks

**Found by** the author of [582](582-damaged-store-on-a-leaving-node.md) (a model). With `--replicas 1`, a node's store is damaged, and `node remove` is pending when the
operator runs `confirm-disk --accept-data-loss`. `fsck` then reports missing chunks, although the containers were intact.
If `confirm-disk` and `gc --wait` precede the removal, nothing is lost.

**Cause,** from the code. The shard's only voter continues with an empty index, so the target lacks no chunk and the move ends at once.
The node stores the referenced chunks of its containers again only after the recount, and only for shards that it still has.

**Rejected.** Delaying the change of membership until the leader has verified its containers would miss a leaving follower, and a loss
that is accepted after that change.

**Fix.** If a shard has counted a loss in its term, a leaving node runs a GC epoch, scans all its containers, looks the shard's records up on the
leader, and uploads those that are referenced and not indexed. The move ends only once it reports that scan for the leader's current loss count.
With `--replicas 1`, a leaving node that is silent or cannot read a container blocks the move.

**Failed attempt.** An unreadable container first blocked the move only while a node reported damaged files. The audit does not count chunks that
only a Prepare references, and a unit test lost them. That weaker condition now applies only with several replicas.

**Cost.** Each later move of such a shard waits for one GC epoch and a scan of the source's record headers. `ChunkShardStatistics` has two more fields.
With several replicas, a dead leaving node is still replaced without a scan.

**Tests.** `test_a_removal_right_after_an_accepted_store_loss_keeps_the_intact_chunks` and `LostIndexTest`.

**Regression.** In a restored pool, moves waited while any shard was unavailable ([760](760-epoch-after-a-loss.md)).
