# A snapshot mount of a nested project was empty

**Found by** an independent tester (a model) of backups. `/show` and `/show/tools` both had a snapshot `monday`, and `mount --snapshot monday --subdirectory /show/tools` succeeded with no file in it.

**Cause.** The mount selected the outermost project that had the name, and that snapshot omits the nested project. A scratch project in a snapshot of the pool was mounted empty too.
Any error in the lookup of the live path also ended the search in silence.

**Fix.** The innermost project is selected, a subdirectory that the snapshot omits is refused with the cause, and only an absent name ends the search.

**Rejected.** Descending in the outer snapshot, and switching at an omitted root, needs no live lookup. But if the inner project has replaced an empty directory since the outer snapshot, it mounts that directory.

**Cost.** The mount of a project's snapshot looks up each component of the live path.

**Test.** The two `test_mount_*` tests of `tests/system/test_omitted_projects.py` fail on 0.4.0.
