# An early rename gave up bytes that `drain` had confirmed

**Found by** an independent tester (a model). A job creates and writes a file, drains, appends 1.5 MiB and renames it, all within 2 s. Its host dies before the upload ends. Other hosts see neither name, and `host forget` deletes the file.

**Cause.** Only the drain of that one inode ended a file's eligibility for an early rename. The `drain` command, an unlock and a directory's rename drain all inodes by another path.

**Fix.** They record their start, and a file that is older is renamed only after its commit. Deleting the early rename was considered; it would make each published frame wait for its upload, and the hive would need its code for old logs anyway.

**Cost.** Such a rename waits for the upload.

**Test.** `test_a_rename_after_a_drain_keeps_the_drained_bytes`.
