# A copy that was staged on a failed disk was never repaired

**Found by** an independent tester (a model), in the code. A unit test confirmed it.

**Cause.** A disk failure reconciles the existing locations once. An entry that committed later got a location on that disk, and the replica counted
as complete. Repair and compaction had the same gap between a write and its location.

**Fix.** `CopyTable` queues each new location on a failed disk for repair. Such a staged copy also replaces no older one. That costs two lookups for each stored chunk.

**Test.** `ChunkRepairTest.CopyThatWasStagedOnAFailedDiskIsRepaired`.
