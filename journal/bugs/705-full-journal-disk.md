# `ENOSPC` from the journal's disk passed for a full pool

**Found by** an independent tester (a model). A thin or copy-on-write filesystem can refuse an overwrite. Other hosts then got `ENOSPC` for each `stat`, read and listing of what that host owned, in an empty pool.

**Cause.** The recall takes the errno for the pool's state. So does an unlock, which would have released its lock without the commit.

**Fix.** The journal latches that failure as `EIO`. Its log line keeps the cause.

**Cost.** None.

**Test.** `test_a_full_journal_disk_does_not_pass_for_a_full_pool`.
