# After a damaged exchange, a replay overwrote the published file

**Found by** an independent tester (a model). A job exchanged `staging` with `current` and began its next version in `staging`. With one byte of the
exchange's record inverted, the replay wrote that unfinished version into the file that was still named `current`. It was not logged, locked or exported.

**Cause.** A damaged record is known only by the one inode in its header and label. [380](380-damaged-rename.md) checks the names of later records, but a
write has none. A write to a file that a damaged plain rename had replaced took the same way.

**Fix.** Such a rename gets a second label, so damage affects both files. A flag in its header says so; if the labels are lost too, the record counts as
unidentified. Treating every damaged record so would make one bit cost all files of the shard.

**Cost.** 32 bytes for each such rename. Records that an earlier release wrote have no second label.

**Test.** `DamagedExchangeTest`. The tester's script failed before the fix.
