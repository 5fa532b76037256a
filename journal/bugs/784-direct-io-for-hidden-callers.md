# A timeout still decided the bytes of a hidden reader (partly open)

**Found by** our own simulator ([662](662-timeouts-that-decide-a-byte.md)). In the kernel seeds 9140028, 9140268 and 9440018, a log read as zeros just after the 250 ms for a reader that `/proc` does not show.
In 9140056, such waits delayed a write for 1.3 s.

**Cause.** Since [310](310-file-position-of-io-uring.md), these callers had cached handles on new kernels, because io_uring does not advance the position of a direct one.

**Fix.** With synchronous direct I/O ([kernel.md](../../docs/development/kernel.md#direct-io-and-file-positions)), that position is exact. So hidden callers get direct handles there, as they do up to Linux 6.11.

**Cost.** On such a mount, their reads are not cached, and their shared mappings get `ENODEV`. [295](../decisions/295-two-live-nodes.md) has the times.

**What remains.** The timeout still applies with asynchronous direct I/O on Linux 6.12 and later, where a direct handle would give io_uring wrong bytes without any race.
On each kernel, it also applies to a hidden caller's `sendfile`, and to its reads of a visible process's descriptor.
So `--kind kernel` still has failing seeds. `make test` runs `--kind kernel-direct`, which replaces Linux 6.12 in the model.

**A failed attempt.** After 250 ms without the inode lock, a read or a seek whose system call the mount cannot see continues at the old size ([308](308-growth-after-a-lock-timeout.md)).
We removed that rule, and a plain `lseek(SEEK_END)` after another host's append got `ESTALE`, because it holds that lock itself. The rule stays: it only gives a size of the last seconds, which an open descriptor may have.

**Tests.** The `probed` case of `test_hidden_caller_takes_no_page_for_its_reads` was an expected failure on such a kernel; the `unprobed` one still is. The `probed` case fails with the fix reverted.
The tests of a hidden caller's shared mappings now use a mount with asynchronous direct I/O.
