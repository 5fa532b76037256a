# An unlinked file's export took the path of its successor

**Found by** an independent tester (a model). A host wrote a file, removed it, wrote the name again, lost power and was evicted. The removed version was exported without a suffix.

**Cause.** Only journal records marked a file as removed, but in a shared directory `unlink` is a request.

**Fix.** A file without a committed name gets the suffix if another export has its path. Alone it keeps the path, since another host may have removed it.

**Test.** `test_export_names.py`.
