# Retained copies held the space that their export needed

**Found by** a developer (a model), in the code. A unit test confirmed it. An evicted host had a large file open, which another host deleted. The pool then filled, and the returning host's export waited for space, as did all its changes.

**Cause.** An eviction retains a copy of each owned file, and the salvage dropped them all at its end.

**Fix.** It first drops the copies of the files that none of its records changes, with the new command `DropRetainedFiles`. An outdated or damaged journal does not know which those are, and keeps all.

**What remains.** The copy of a file that has a record keeps its space, also if that record truncates it. On real mounts the export took 67 s.

**Cost.** One log entry for each 2,048 such files.

**Test.** `FullPoolTest.AnExportGetsTheSpaceOfARetainedFileWithoutRecords`.
