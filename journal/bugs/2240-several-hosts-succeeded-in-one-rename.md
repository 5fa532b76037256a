# Several hosts succeeded in one `rename`

Three hosts called `rename(a, b)` for one file within 3 ms, without any fault. Two or three calls returned 0, in 82 of 400 rounds within one directory and in 4 of 400 between two.
An exchange could be lost in the same way. An independent tester of the core found it.

**Cause.** The kernel looks up `a`, another host's rename commits, and the lookup of `b` yields the same node. `vfs_rename` takes the names for two links of one file, and returns 0 without a request.
The source can also come from the kernel's cache. The report says that directories are not affected, but within one parent they were: the second lookup moves the directory's only entry.

**Fix.** `RenameGuard` gives such a lookup a temporary node, so the kernel sends `RENAME` and the hive decides. It asks `/proc` whether the caller is renaming, and which names, only if the kernel may have
the inode under another name that no lease covers. Two links that are proven to coexist keep their node. A file's name gets no timeout while an outdated name of that file is usable.

**Rejected.**

- `ESTALE` from the lookup, as the report suggests. The kernel restarts a call only once, so a contended exchange would return that error. A failed revalidation restarts nothing.
- A new node for each remotely renamed file. Two nodes share neither pages nor locks.
- A check of the other name in the hive before `/proc`. A plain lookup would then depend on the shard of another directory.

**Wrong guess.** The first version recorded the temporary node in `KernelLinks`. `LinkCountGuard` then expected it to become an orphan, and `rename(a, a)` failed with `ESTALE`: 9 of 16,440 calls
of the tester's checker got that error, 6 of them such renames. Without that record it was 2 of 26,520, against 1 of 9,480 in release 0.4.0.

**Cost.** A `stat` that sends a `LOOKUP` for a file with one known name takes 27 to 34 µs, against 26 to 30 µs before. If the kernel has had the inode under another name whose lease has ended, as for a
second hard link or after another host's rename, it takes 130 to 159 µs instead of 26 to 28 µs (3 runs of 3,000 files on three busy cores). `KernelLinks` now stores each entry's name, about 40 bytes.

**Not fixed.** The kernel still refuses some renames by itself, from two lookups at different times. With `RENAME_NOREPLACE` and equal last components, the loser gets `EEXIST` instead of `ENOENT`.
The checker also flagged one `ENOTDIR` of a `rename` in about 66,000 calls, which we did not trace. Such calls change nothing.

**Tests.** `test_concurrent_renames.py` races files with one and two links, and directories, within one parent and between two. Its six races fail on release 0.4.0, and pass on Linux 7.3 and 6.1.
The tester's script has one winner in each of 1,200 rounds, and the checker finds no rename without an effect.
