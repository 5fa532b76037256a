# A crash at the addition of a disk, and a pool that never settled

Two of 2,400 fresh seeds of `simulator --kind=kernel` failed outside the kernel boundary. Both pass with the fixes. Later changes re-roll them, and neither has a test of its own.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 51020 | A node aborted with `bad_alloc` just after it had added a disk. | `ReplaceFileOnFirstDisk` kept a reference into the list of directories across a wait, and the addition reallocated that list. | It copies the path. |
| 51338 | With four nodes and two replicas, the control leader proposed a map every 0.5 s without end, and moved nothing. | Each plan had moves and a new order of one shard's nodes. The moves were postponed, because their target had not reported the current map. The order alone changed the map, so the target was outdated again, and the next plan reverted the order. | A round that postpones a move also postpones the new orders of that kind of shard. |

The maps of successive rounds showed the alternating order. The postponed moves were inferred from the code, and the passing seed supports that.
