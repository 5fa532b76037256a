# Calls continued on a reverted file that had no mark

**Found by** two independent testers (models), and the author of [392](392-continuing-on-a-reverted-file.md). After an eviction,
these calls succeeded without the exported bytes:

| Call | Condition | Cause |
|---|---|---|
| Append, `rename` | A second mount | The marks were in memory. |
| Append, `rename` | The host learned of the eviction during its replay, or over 1 s into a mount. | Only a salvage that began with the mount marked its records' files, and a running mount only those that it owned. |
| `rename` of a directory above the file | A salvage at a mount, or another host had moved a directory. | Ancestors came from the inode cache. |

**Fix.** Each export marks the inodes of its records, in the journal's superblock, before the records are discarded. That replaces
a callback that only one of three callers set. While any mark exists, the rename of a directory reads the marked inodes' ancestors from the
hive. A truncation to size 0 is synced before its mark goes.

The superblock lists 320 inodes. It stores further ones as a range of ids, so after a mount the files between them fail too. A second file
would have no limit, but would not travel with the journal.

**Cost.** Until the acknowledgement, a rename of a directory takes one request for each level and shard. All such renames fail if the marks
have overflowed, or if a marked file has several links, because the hive knows only the newest.

**What remains.** If a file's newest link was removed, the hive names a directory that no longer holds it. After a mount, the rename of a
directory above its other link then succeeds.

**Test.** `RevertedTreeTest` and `RevertedFileTest.TheErrorAndItsEndSurviveFurtherMounts` fail without the fix.
