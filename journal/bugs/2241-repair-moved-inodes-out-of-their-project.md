# `fsck --repair` moved inodes out of their project

An independent tester of the operator's tools found two results of one mistake:

- A directory that was recovered from a scratch project, and then moved to `/final`, was in no later snapshot or mirror. Neither were the files that were written into it afterwards. `fsck` exited 0.
- The recovered root of a nested project could not be renamed back. `mv` copied its files into the outer project, and left the empty root in `/recovered-N`.

**Cause.** The repair linked the inodes of all projects into one directory of the pool's root. An inode keeps its project and passes it on, and a rename compares only the projects of the two parents.

**Fix.** Each affected project gets its own `recovered-N` in its root. A project's root is recovered into its outer project, which the control group records. If the root itself is lost, the repair
creates it again under its id, as a recovered directory of the outer project. So no command puts an inode into a directory of another project any more, and a rename needs no further check,
which would have needed a new feature level.

For pools that release 0.4.0 has repaired, `fsck` reports each directory whose project differs from its parent's. `--repair` returns such a root of a project to its outer project. It leaves any other directory where it
is, because the operator may have put it into use, and its own project may be a scratch project that gets purged. A copy of the directory has the right project.

**Not fixed.** `fsck` does not report a single file that release 0.4.0 has misplaced. That needs the project of each entry's inode from another shard.

**Cost.** The audit of each metadata shard lists the projects once. If the pool has any, it reads each directory's inode and its parent's once more.

**Tests.** `test_project_repair.py`.
