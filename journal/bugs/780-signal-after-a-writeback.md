# A write failed after a writeback had stored some of its bytes (partly open)

**Found by** a developer (a model), as the remainder of [661](661-writeback-before-a-refused-write.md). A cached write copies into a dirty page of a mapping, and that page is written back before the write's request.

| The write then | Cause | Now |
|---|---|---|
| Waited for journal space, and a signal cancelled it | 661 skipped only the check for a full pool. | It skips that wait too, so it is applied at once. |
| Waited for the ownership, and got `EBUSY` or `EINTR` | A yield relied on the mount's own `fsync` to wait for the write. A write lease prevents that call, and a write can start just after it. | After such a writeback, a yield takes the inode lock. |
| Arrived while the writeback was waiting, and failed after it | The writeback did not wait for the outcome of a later request. | It waits. No test forces that order. |

**Cost.** A full journal buffers one more request, of up to 1 MiB, for each such file. An `fsync` or a change of attributes holds the inode lock, and so ends that exemption.

**What remains.** The kernel withdraws the unread request of a killed caller. Its exit writes the dirty pages back, so the file gets the write's bytes in those pages alone, where ext4 would keep a prefix.
The mount sees only a gap in the request ids, without a file or a range. Refusing each writeback after such a gap would discard the stores of unrelated programs.

**Tests.** The first two of `test_written_back_writes.py` fail without the fix. `test_write_that_is_killed_before_its_request_leaves_only_a_prefix` is expected to fail.
The test of 661 now requires success after a writeback, and `ENOSPC` without one.

**Regression,** found by a reviewing tester (a model). The skipped wait also reported a failed journal or an abandoned file, so one such write for each file succeeded although it could never become durable.
`FileContent::CheckWritable` keeps both checks. Test: `test_write_after_a_writeback_fails_if_the_journal_has_failed`.
