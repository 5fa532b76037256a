# An io_uring write applied after its process had exited

**Found by** an independent tester (a model), as the remainder of [543](543-ring-write-of-an-ended-job.md). A job called `exit` while its write awaited another host's file.
That host then wrote the block and closed the file, and the job's write replaced it.

**Cause.** `kill(pid, 0)` succeeds for a process that nobody has reaped, and only a fatal signal showed in `/proc`. A reaped process was noticed only by a probe every 0.2 s,
whose signal the wait for the ownership ignores in its first second.

**Fix.** The mount determines the process as soon as a direct write needs the ownership, or else after 0.1 s. Just before the change, with no suspension in between, it polls a
pidfd of that process, which is readable once all threads have exited. Reading the state `Z` from `/proc` would need a worker, and so leave a window.
While the process is unknown, the reply to a `FLUSH` of the same descriptor table waits for the write. An exit sends that `FLUSH`.

**Cost.** Three system calls for a write that has waited. A `close` waits for such writes. Outside the mount's PID namespace, so does an exit, for up to `--write-wait`.
A native AIO write without the ownership gets `EINTR` if its thread has ended before the lookup, even if the file is free.

**What remains.** A hidden process that has registered the file and closed its descriptor sends no request at its exit.

**Tests.** `test_ring_write_does_not_apply_just_after_an_exit` and `test_exit_of_a_hidden_job_awaits_its_ring_write` fail without the fix.
