# io_uring repeated a short transfer at its first offset

**Found by** an independent tester (a model), as a regression of [301](301-ring-append-overwrote-data.md). A read of 35 bytes from the file `0123456789`
returned that text three and a half times. A write of 2 MiB whose second request got `EINTR` put its second half at offset 0, and reported success.

**Cause.** For an asynchronous call on a direct handle, the kernel does not advance the call's offset. With `FUSE_ASYNC_DIO` that is harmless, because a read completes
later, and a write succeeds or fails as a whole. Without the flag, the result is short and synchronous, and io_uring continues it. We inferred this from the
behaviour of Linux 7.3, whose source we did not have.

**Fix.** The mount requests `FUSE_ASYNC_DIO` again, and closes the loss for which it had dropped it in another way:

- If a refused direct request may have had an outdated offset, its end counts as an outdated size. So the rest of that append is refused too. 0.2.0 did that only with `O_DIRECT`.
- A direct request proves that its caller has the inode lock only if it appends, or ends beyond the kernel's size. Only then are the outdated sizes forgotten.

| Option | Why not |
|---|---|
| Refuse a `READ` that looks like such a continuation | A program that rewinds and reads the rest sends the same request. |
| No readable direct handles | A host without the ownership could map a file shared, such as the index of an SQLite WAL. |

**Cost.** A call that fails may have written some of its requests, as in 0.2.0. Native AIO has its queue depth again.

**A regression.** A reviewing tester (a model) found that `SIGKILL` did not end `dd oflag=direct` on a cut-off host. Since [310](310-file-position-of-io-uring.md) its handle is cached, so its requests are in the
background and get no interrupt. The mount now probes the caller of each direct write that waits (`test_killed_direct_writer_ends_while_its_host_is_cut_off`). A caller that `/proc` does not show still waits.

**Tests.** `test_ring_read_of_a_direct_descriptor_ends_with_the_file` and `test_partly_refused_ring_write_reports_only_bytes_that_it_has_written` fail without the fix.
Two tests of AIO appends guard the older loss. The kernel model has no asynchronous calls.

A tester (a model) of the fix for a killed direct writer found zeros in the middle of a killed write of 256 MiB: each request was cancelled alone, and later ones applied.
Now all requests of that thread are cancelled together, and its further ones are refused. `test_killed_direct_write_leaves_a_prefix` shows it.
