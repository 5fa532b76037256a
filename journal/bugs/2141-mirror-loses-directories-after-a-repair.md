# After a repair of the source, a successful run deleted directories from the mirror

**Found by** an independent tester of backups, on the unchanged programs. The source lost half of some directory renames, a run copied that, and `fsck --repair` removed the second entries. The next run exited 0, and the promoted pool had 18 of 32 files.

**Cause.** A run adds the changed entries to the base's link count, which it took as 1 for each directory. A directory with two entries so reached 0 when one was removed. A full comparison started from the same counts, and could not correct them.

**Fix.** A snapshot in which a directory has two entries fails the run, so the last good copy stays. Each count of an update is compared with the source's inode, and a difference starts a full comparison, which counts only the target's entries.
The second rule also covers a repair that removes an entry which the mirror never had, because its directory was lost.

**Rejected.** Copying the source's link count needs no arithmetic. But a snapshot that lacks a host has inodes without their entries, and the mirror would keep those as unreachable files.

**Cost.** The mirror gets no update between such a loss and the repair.

**Tests.** `test_a_repair_of_the_source_removes_no_directory_from_the_mirror`, and `test_mirror_model.py`.
