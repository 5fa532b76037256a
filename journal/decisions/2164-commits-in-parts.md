# The leader proposes a costly Commit in parts

**Problem.** A Commit of 2,048 records was one Raft entry, whatever its records cost. All replicas apply it at the same time, so no failover helps
([trims](../bugs/2161-writes-after-a-trim-stall-the-pool.md), [xattrs](../bugs/2162-many-xattrs-stall-the-pool.md)).

| Option | Verdict |
|---|---|
| Replicas count their work, and stop at a limit | Exact, but replicas of 0.4.0 would apply more records. It would help only after the upgrade has been finished. |
| The host sends smaller Commits | A host does not know the file map, and hosts of 0.4.0 would still stall the pool. |
| The leader adapts the size to the time of earlier entries | The first costly entry has no bound. |
| The leader estimates from sizes alone | A repeated trim of a large sparse image would take a round trip for each hole, although it changes nothing. |
| **The leader estimates from the shard's state** | Chosen. It reads the inodes that the apply then finds in the cache, and counts the pages of ranges from 256 KiB on. |

The parts are proposed one after the other, so other hosts' requests on that shard get in between. The leader answers after the last, and so needs no change of any host. Prepares are released by the last part.

The weights are estimates, and were not fitted to measurements. The limit of 50 ms leaves a factor of 20 to the aim of 1 s for an unrelated call.

**What remains.** One record is not divided, so an overwrite costs the extents that it replaces. Registration, and forgetting an evicted host, visit all inodes that the host owned or had locked.
Eviction and the reaper count inodes and extents, and not xattrs.
