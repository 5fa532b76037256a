# Writes were replayed below a directory whose rename was lost

**Found by** an independent tester (a model). A host that was cut off renamed `current` to `retired`, wrote to `retired/data` and lost power. With the
rename's record damaged, the replay wrote into `current/data`, whose committed content was then gone.

**Cause.** Damage spread only through the inodes and names that a record has. A write names no ancestor, and its file can be on another shard.

**Fix.** Before it replays any shard, a salvage finds the directories whose rename may be lost: the subject of a damaged or skipped record, and each
owned directory of a shard with unidentified records. It reads the ancestors of all inodes of the journal, and treats each later record below such a directory
as damaged. A file whose ancestors the hive cannot list ([503](503-removed-newest-link.md)) counts as below it.

Sending each rename of a directory to the hive was the alternative. That would block such a rename in a partition, and not help with existing journals.

**Cost.** Only for a damaged journal: the analysis runs twice. A damaged record's operation is unknown, so a damaged `chmod` of a directory also exports
the later changes below it. A write that another shard committed before the host failed stays, since shards commit independently.

**Test.** `test_no_write_is_replayed_below_a_directory_whose_rename_is_damaged` and `DamagedDirectoryRenameTest`.
