# A slow salvage of a damaged journal crashed the mount

**Found by** a developer (a model) who read the code for [500](500-damaged-directory-rename.md), and then shown in the simulator.

**Cause.** Once a second, the search for discarded files read the first subject of the oldest uncommitted record. A skipped write or attribute change has none,
so the mount got `SIGSEGV` if such a record began a Commit that was still in progress.

**Fix.** It reads the subject only of a record with chunks, as its other uses do. There is no cost.

**Test.** Both cases of `SlowSalvageTest` crash without the fix.
