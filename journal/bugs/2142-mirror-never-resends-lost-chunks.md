# Chunks that a mirror had lost were never sent again

**Found by** an independent tester of backups, on the unchanged programs. After a mirror with one replica lost a disk, `mirror run` and `mirror verify` exited 0, and the promoted files gave `EIO`.

**Cause.** Even a full comparison dropped each extent that the mirror's file map already had, so its chunk was never offered. Nothing made a run compare everything after a loss.

**Fix.** A run reads the nodes' reports before and after its copy. It compares everything if a chunk is unrepairable, a chunk shard has too few complete replicas, or a shard has accepted a loss since the base was copied.
That comparison offers the chunks of equal extents too. `mirror verify` offers them without bytes, and fails unless all are stored.

**Rejected.** The count of unrepairable chunks alone is 0 after a node's restart, until its next repair pass. Offering all chunks in each run would make every run proportional to the pool.

**Cost.** Each run asks every node of the mirror for three reports. While an old snapshot keeps a lost chunk that the source no longer has, each run is a full comparison.

**Test.** `test_a_run_sends_the_chunks_that_the_mirror_has_lost`.
