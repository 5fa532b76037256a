# A damaged rename record deleted a committed file

**Found by** an independent tester (a model). A host that was cut off ran `mv log log.1; mv next log` and lost power, and one
bit of the first record was inverted. The replay skipped that record and applied the second, which now replaced the old log. Its
committed content had no name and no export. The tester also suspected `RENAME_EXCHANGE` followed by `unlink`, and was right.

**Cause.** The salvage followed damage from inode to inode, but the hive applies a record by name. The second record names only
`next` as its inode. The same happened with an intact first record that was skipped because of a damaged write to `log`. A refused
record is safe, because its inodes are released first, and the hive then refuses to unlink them.

**Fix.** Each record holds the inodes that its names had on the host. The salvage looks up the names that records use after the
first damage, follows them through the records that it applies, and skips a record whose names lead elsewhere. That record's
files count as affected: they are exported, logged and stay locked.

Marking the names of skipped records was the first idea. It fails for the damaged record itself, whose names are unknown.
Skipping every later rename and unlink is safe, but makes one record cost all files of the shard.

A reviewer (a model) found that a salvage which is repeated after a crash forgot these skips, and could apply a later write of such a file. The
names cannot be checked again once the hive has passed the record, so a repeated salvage counts each such name change as skipped.

**Cost.** One lookup for each such name, only in a damaged journal.

**Test.** `DamagedNamesTest`, whose cases fail without the fix.
