# A journal copy that was restored in place passed for the original

**Found by** the author of [396](396-copy-onto-the-journal.md) (a model). A journal is copied while mounted, the host syncs a write while cut off, and
the copy is restored with `dd conv=notrunc` or `rsync --inplace`. Its mount released the file, and `drain` exited 0.

**Cause.** The inode, its birth time and the block past its end all survive such a restore.

**Fix.** Before it confirms a record, the mount stores the mount epoch and the record counter in an extended attribute of the journal. A mount that finds
less in the content treats the journal as outdated. Entry 396 rejected this for its third sync, but the attribute needs none: it is written after the
content is durable, so a value that a power cut has reverted is only lower, and accuses no original.

**Cost.** One `fsetxattr` on a worker thread for each sync of records.

**What remains.** The copy passes if the restore includes extended attributes (`rsync --inplace -X`), if the filesystem has none, or if a power cut
reverts all updates of the attribute since the copy. ext4 commits them within 5 s by default.

**A snapshot of the host's disks has no fix.** Take two histories that are equal up to the snapshot, with the host cut off. In the first, the host then
loses power. In the second it syncs a write, and is rolled back. The disks and the hive are then the same in both, so the next mount acts the same in both. Each way out
breaks another promise:

| Option | What it breaks |
|---|---|
| Release nothing after an unclean stop. | Each power cut needs an operator for each host. |
| Tell the hive before each `fsync` returns. | No host can sync while it is cut off. |
| Keep the counter in the firmware or a TPM. | Their storage does not last for a write per `fsync`, and a virtual machine's snapshot includes it. |

**Tests.** `test_a_copy_that_is_restored_in_place_releases_nothing`. `test_a_disk_snapshot_from_the_latest_mount_releases_nothing` now restores the attributes too, as a
snapshot does, and is still expected to fail.
