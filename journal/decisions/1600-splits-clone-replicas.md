# A node splits a chunk shard by cloning its replica

**Problem.** Chunk shards were fixed, so a pool that grew from 3 to 24 nodes left six of them empty ([1401](1401-weighted-placement.md)). A split must copy no chunk, pause its range for under 1 s, and work
for replicas that are down, lagging, leaving or restored.

**Decision.** The map announces the split, and each node clones its own replica. Both children continue the parent's log, so a replica that is still the parent is a partitioned member of each child.
A log entry that founds the second child was rejected: it needs its own rules for bootstrap and restores, and a replica that skips it by a snapshot would drop the child's locations.

**Changes to the first design.**

| First design | Built | Reason |
|---|---|---|
| A child's leader serves after `NarrowRange` | It serves at once | Requests name only the child's hashes, and listings stop at its range. Until then the other entries change only by the parent's candidates, on all replicas alike. |
| `NarrowRange` halves the totals | They stay upper bounds, and only the statistics are halved | An estimate can be too low. Deletions would then wrap it, and the converter of a coded shard stops at 0. |
| A reconciliation recounts the container usage | One scan on a worker subtracts the hidden locations | The difference at one view stays valid under later changes, so no writer waits. A leaving replica runs no reconciliation. |
| A child inherits the recovery state | Also the term and the vote in memory, and nothing from a forked parent | A finished recovery adopts the highest term as voted in, and that may not be written yet. |
| One batch copies the keys | Batches of 4 MiB, then one that switches | A repair queue can have millions of rows. |
| The next merge drops the other half | That merge is due at once | An idle shard never merges, and each child loads the parent's whole filter. |
| | A parent that the map has dropped awaits the nodes of its descendants | With an empty placement, a restored sole voter would have finished its recovery alone. Found by reading. |

**Pause.** `bench/shard_split.py`, 3 nodes on 4 cores and one virtual disk, in single runs on a busy machine. Four clients upload 64 KiB chunks and four read.

| Chunks in the shard | Clone on one node | Longest upload before | Longest upload or read during the split | Counts exact on the leaders |
|---|---|---|---|---|
| 10,000 | 29 ms | 0.01 s | 0.26 s | 0.25 s |
| 2 million | 50 ms | 0.03 s | 0.21 s | 0.6 s |
| 16 million (1 TB of 64 KiB chunks) | 136 ms | 0.05 s | 0.23 s | 4.8 s |
| 2 million, all GC candidates (`--no-gc`) | 632 ms | 0.11 s | 0.65 s | 1.4 s |

The first three pauses exceed the clone by about the 100 to 200 ms after which the former leader repeats a pre-vote that reached no child. That cause is inferred, not traced.
Candidate rows are replicated, and replicas clone at different log indexes, so they cannot be divided during the copy. By extrapolation, the pause exceeds 1 s above about 3 million candidates in one shard.
A flush before the close would shorten nothing, because hosts wait from the moment they have the map.

**Checks.** 6,000 seeds of the randomized core test with clones and 360 runs of the host test found no violation, nor did 240 seeds of each pool test. Seven bugs were planted, and the first tests found five:
a child that skips its recovery or drops the vote floor, a missing flush, records routed by their header, and lost staged copies. A child that forgets an unwritten vote, and a run that is deleted while a sibling uses it,
passed them. Each now has a directed test.
