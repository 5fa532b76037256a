# When chunk shards split

Continues [1401](1401-weighted-placement.md).

**Problem.** Weights alone left six of 24 nodes empty after growth from 3, and a 13th node added 21% of its share, because only whole shards move.

**Decision.** The control leader splits for three reasons, each with its own limit in shards for each node: too few for the nodes (2), larger than `shard_split_size` (4), and
no whole shard helps the most loaded node (8). The design had one limit of 4. A pool whose shards had split for their size would then have had four splits left for a 13th node.

The third rule is local. It asks whether a node that may take some shard of the most loaded node has 5% less load, or 1.5% once a node is 70% full. So it needs no
computation of the rack bound, and a pool that its racks limit never splits. It splits the smallest such shard, which refines the balance by one bit each time.

| Calculated by `SplitPlannerTest` | Shards | Usable |
|---|---|---|
| 3 grow to 24 at once | 48 | 99.95% |
| 3 grow to 24 one by one | 50 | 99.95% |
| The same with one replica | 161 | 99.9% |
| 12 grow to 13, 85% full, 4 racks | 43 | 99.6% |
| 4 of 12 nodes three times as large | 27 | 98.2% |
| 24 grow to 96, new nodes twice as large | 226 | 98.0% |

Measured by `bench/capacity.py` at the default shard counts, with 200 MiB nodes on tmpfs and four cores of a busy machine. The earlier figures are those of 1401.

| Row | Before | After |
|---|---|---|
| Growth from 3 to 24 nodes: fullest node to mean | 1.41, with 6 empty nodes | 1.09 and 1.085, with 48 shards, in 27 s |
| A 13th node joins a full pool: its share gained | 21% | 94% and 136% |
| Four nodes three times as large: MiB until the first `ENOSPC`, to an equal pool's | 92% | 102% |
| Nodes that receive a dead node's chunks, of 11, with `shard_split_size` at a twentieth of a node | 6 | 11 in both runs |
| p99 of writing 64 KiB and reading it on another host: healthy, then during that rebuild | Not measured | 17.6 and 18.5 ms; 25.7 and 35.7 ms with 600 MiB nodes |

Each node holds only some hundred chunks in the first row, so the hashes' variance explains most of its excess. In the second row 1% of the pool is 12% of a share, which is why two runs differ so much.
The rebuild lasts only 0.6 s, so its p99 rests on few samples.

**Open.** With two replicas and exactly three racks, 12 nodes use 67% of their disks, and with four racks 97%. A hash picks the two holders among three base voters, and the balancer replaces only a holder, within its rack.
It would have to replace the third voter too, or replace a holder by a node that then is none.

**Splits are permanent, but the control group can be restored.** Three options:

| Option | Outcome |
|---|---|
| Every process refuses a map that lacks one of its splits | A host with the map of an abandoned history would ignore all later maps. The control group's replicas would also validate against different caches, and diverge. |
| Every process adds its splits to newer maps | After a restore of the whole pool, a host would route to halves that no node has. |
| Only nodes add them, and the leader learns them from the nodes | Chosen. Any two maps over the same original shards are valid successors. |

A node that stores neither half can also have an extra split, and would give that map to hosts. So nodes report a digest of their map's shard ids, and not only their stored shards.

**Rejected.** A minimum shard size, so that empty pools stay small: an empty pool is the cheapest one to split and to move, and its leaders should spread before the writes arrive.
A pool in which every node holds every shard does not split at all.
