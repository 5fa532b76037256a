# `fstat` reported bytes that could not be read yet

**Found by** an independent tester (a model), on one healthy host, and in 0.2.0 too. Beside a local appender, a read or a mapping at the size from `fstat` ended early or got `SIGBUS`
in 11% to 22% of the checks. `tar` reported that a growing log had shrunk.

**Cause.** `GETATTR` gave the host's size once a `WRITE` was applied. The kernel raises its own size only when the writer resumes.

**Fix.** While such a write is unconfirmed, a `stat` reads the kernel's size, and reports at most that. A write that has returned is always in it. Waiting for the writer instead
would block each `stat` for the whole of a large call.

**Cost.** One call on the mount's own node for each `stat` or permission check of a file that another thread has just extended. If that call fails or takes 100 ms, the host's size is reported, as before.

**Test.** `test_size_from_fstat_is_readable_during_a_local_append`. `test_truncating_open_waits_for_all_requests_of_a_write` took the size as proof that its write had begun, and now takes `st_blocks`.
