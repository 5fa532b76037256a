# A mount created a blank journal beneath the mount point of its late disk

After a crash, the journal's disk (`nofail` in fstab) appeared 15 s late. The mount created a second journal on the parent filesystem, so a confirmed write did not commit, and the host itself read the old bytes. An independent tester of the operator's tools found it.

**Cause.** A mount created a missing journal without a check. A node has one for its data directories.

**Fix.** If the journal is on another mount than the configuration, the mount records the configured path and its mount point in `CONFIG.journal-disk-CHECKSUM`, one file for each journal path; a second tester had found that two mounts overwrote a shared one. While that mount point is unused, a start fails before it creates the journal, its log or the target of its symlink. The record is beside the configuration, because `/var/lib/hivefs` may itself be the late disk.

**Rejected.** A check against fstab would miss mount units and manual mounts. The hive knows the host's journals, but not whether one is gone or only late.

**Limit.** The first mount of this release writes the record, and a read-only configuration directory only gives a warning.

**Cost.** One small read at each start, and one durable write when the mount point changes.

**Test.** `test_journal_disk.py`.
