# An export trusted a version that a restore had brought back

**Found by** an independent tester (a model). Host 0 owned an empty log at a backup. Host 1 appended, and host 0 appended offline. After a restore and an
eviction, the export had zeros for host 1's bytes, and no `.incomplete`.

**Cause.** The eviction retained the version of host 0's earlier ownership. Its journal had no record between the two, so the check of the predecessor
([398](398-export-after-a-restore.md)) saw no gap.

**Fix.** A retained copy stores the generation of the broken ownership, and the export compares it with that of the records. The file's current generation
is not enough, because later owners raise it again; it is the only check for a copy that an earlier release retained. Uncommitted records of two
ownerships also mark the export.

**Cost.** An extension of the stored inode, which only retained copies have, under rule version 3.

**Test.** `test_an_export_is_incomplete_after_a_restore_has_undone_another_hosts_append`, with and without later owners.
