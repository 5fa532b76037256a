# Chunk shards are placed by capacity

Supersedes the limits of [050](050-placement.md), and closes [1123](1123-higher-compaction-limit-in-a-full-pool.md).

**Problem.** Placement by count filled 60% of a pool in which four of 12 nodes were three times as large. A 13th node gave a full pool 11 of its 103 MiB.

**Decision.** The map has each node's capacity, and `BalanceHolders` moves a holder from the most loaded node to the target with the lowest resulting load.
It reads ranges, so shards may differ in size. Splits belong in `RebalanceShards`: before that call while there are under two shards a node, and after it when it returns false.

`bench/capacity.py`, with 200 MiB nodes on tmpfs, in single runs on a busy machine:

| Row | Default shards | 104 chunk shards | 104, before this change |
|---|---|---|---|
| Growth from 3 to 24 nodes: fullest node to mean | 1.41, with 6 empty nodes | 1.08 | Not run |
| A 13th node joins a full pool: its share gained | 21% | 100% | 80% |
| Four nodes three times as large: MiB until the first `ENOSPC`, to an equal pool's | 92% | 98% | 60% |
| Nodes that receive a dead node's chunks, of 11 | 6 | 11 | Not run |

So weights alone miss the targets at the default count, and splits are needed. Filling through `ENOSPC` hides the problem of mixed disks: the earlier code then reached 98% with 104 shards, because full nodes gave replicas away.

**The full pool.** Compaction now rises to 97% live as the free space falls to 0, and a balancing move needs only as much margin as its source has free. Otherwise writers refill the pool after each round, and the last move
does not fit. The two changes were measured only together. With 24 shards, 72 replicas on 13 nodes still put 6 on some node, as on 12.

**No threshold of 95% and 98% of the rack bound.** The design balanced only below those. A 25th equal node leaves the pool at 96%, and would have stayed empty. Instead each move must
gain 5% of its source's load, or half a shard if that is less. With equal nodes that equals placement by count.

**Repeated moves.** A delay of 10 minutes alone lets a nightly job on a shared disk move shards twice a day, so an increase waits 25 hours unless a node is nearly full. Nodes of a local cluster share
one filesystem, where capacities that were sampled at different times differ for no reason. So a change that counts at once samples all nodes again.

**The planner was slow.** `StartRebalanceMove` called `SelectNode` for every replica and every move. An upper bound on a replica's gain now skips most calls, with the same moves.
The balancer's unit tests, which include growth from 24 to 96 nodes with 768 shards, fell from 43.5 s to 0.7 s on a busy machine. The plan still runs on the control leader's loop.

**Healing limits.** `status` models the loss of each node and rack with a greedy fill. Comparing it with the planner showed that the planner can strand the last shards of a rack at an exact fit (9 nodes, 62% full),
because only their own holders have space left. The limit for racks therefore leaves one shard of slack.

**Rejected.** Unequal ranges at creation would let few shards balance finely, but need exchanges of shards, for which a full pool has no room.
