# A writeback stored the bytes of a write that then failed

**Found by** a developer (a model); it is a remainder of [241](../decisions/241-bytes-of-failed-writes.md). A cached write copied into a dirty page of a mapping, and that page was written back before the write's request.
The pool became full, and the write got `ENOSPC`, but the file had its bytes.

**Cause.** Nothing tells the mount that a writeback has the bytes of a write in progress. Only the inode lock would prove the opposite, and the `fsync` that awaits the writeback holds it.

**Fix.** A full pool does not refuse a cached write that may overlap a writeback since the file's previous cached write. It cannot get `EBUSY` either: that writeback has acquired the ownership, and a yield waits for the inode lock.
A writeback that is still waiting when the next write fails omits that write's range. No test forces that order, because the kernel waits for a page's writeback just before it queues the request.

Restoring the old bytes instead would undo the stores in that range, which an `msync` may have confirmed.

**Cost.** A full pool accepts one more request, of up to 1 MiB, for each such file.

**What remains.** A write whose caller is killed, or gets a signal while it waits for the ownership, can leave the bytes of such a writeback.

**Test.** `test_file_has_the_bytes_of_a_write_only_if_it_succeeds` replaces the expected failure, which required the write to fail. It accepts a failure without any of the bytes, or a success with all of them.
Its first version also required `close` to succeed, and failed in 23 of 36 parallel runs: with a full pool and a full journal, `close` gives `ENOSPC`.
