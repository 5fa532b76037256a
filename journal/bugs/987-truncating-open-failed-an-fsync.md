# In a full pool, an open with `O_TRUNC` made the next `fsync` fail

**Found by** a reviewing tester (a model), as a regression of [942](942-writeback-undid-a-truncating-open.md). With a dirty page in a mapping, the open succeeded,
but the `fsync` of its descriptor and of the mapping's got `ENOSPC`, for stores that the truncation had removed.

**Cause.** The open writes the dirty pages back first. The pool refused them, and the mount kept that error.

**Fix.** A successful truncation clears the errors that arose while the open prepared it. If the file had an error before the open, or gets another during the truncation, all stay.
The tester proposed to skip the writeback in a full pool. But the pool can get space during the open, and the old bytes of 942 could then return.

**Cost.** None.

**Test.** `test_a_truncating_open_in_a_full_pool_reports_only_earlier_writeback_errors` fails without the fix.
Its first version filled the pool without drains. In 1 of 10 runs, that backlog exhausted the reserve, and the `fsync` got `ENOSPC` after a stall of 5 s.
