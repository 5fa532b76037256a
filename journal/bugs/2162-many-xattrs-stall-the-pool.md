# Many xattrs of one inode stalled the whole pool

**Found by** an independent tester of the limits.

**How it showed.** One process set 15,000 empty xattrs on a file, within the limit of 128 KiB. Calls of other hosts waited for 15 s and more, and the file had not committed after 60 s.

**Cause.** An inode with over 512 bytes of xattrs was never cached. Each record decoded it about five times, copied it several times and encoded it, and 2,048 records were one Raft entry.

**Fix.** The cache is bounded by the memory of its xattrs, and takes any inode. A change is checked without a copy and applied in place, on hosts too. Within a Commit the xattrs move from record to
record, and are encoded once. Each change of an xattr still sums the sizes of all, so the leader charges that, and proposes the Commit [in parts](../decisions/2164-commits-in-parts.md).

The tester proposed to count 32 bytes for each xattr against the limit. That would refuse records which 0.4.0 accepts.

**Result.** The tester's script commits in 0.7 s, and the longest unrelated call takes 0.1 s.

**Cost.** Up to about 12 MiB of cached xattrs for each replica of a metadata shard.

**Tests.** `test_many_xattrs_of_one_file_commit`, and `CommitSplitterTest`.
