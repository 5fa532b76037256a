# `cp` onto the journal passed for the original

**Found by** an independent tester (a model). A copy from the latest mount was restored with `cp`, which keeps the target's inode and birth
time. The check of [393](393-copy-of-the-latest-mount.md) saw no change, so the mount released the host's files and `drain` exited 0.

**Fix.** The mount allocates one block far past the end of the file, and the superblock says so. `cp`, `scp` and a shell's `>` start with a
truncation, which frees it, and no copy contains it. A mount that misses the block treats the journal as outdated.

| Option | Verdict |
|---|---|
| Compare the file's times with one in the superblock | The journal's own writes change them, so it needs a guessed tolerance. |
| A counter in an extended attribute | It needs a third sync in each `fsync`, and `cp -a` restores it. |
| A counter in a second file | Restoring the directory restores both. |

The emulated power cut truncated each file to its own size, which also frees the block. It no longer does. Tests that damage a journal now
overwrite it in place, as a disk would.

**Cost.** 4 KiB, and three syncs at the first mount.

**What remains.** `dd conv=notrunc` and `rsync --inplace` do not truncate, and look like a snapshot of the disk. So does `cp` on a filesystem
without `FIEMAP` or `FALLOC_FL_KEEP_SIZE`. Only ext4 was tested.

**Test.** `test_a_copy_onto_the_journal_releases_nothing` fails without the fix.
