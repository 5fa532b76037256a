# io_uring writes at the position of a direct descriptor overwrote each other

**Found by** an independent tester (a model); it is the remainder of [310](310-file-position-of-io-uring.md). On a descriptor that was opened while another host had the file,
two writes with the offset -1 succeeded at the same offset. Reads repeated their bytes.

**Cause.** `fuse_direct_write_iter` passes an asynchronous call to `fuse_direct_IO`, which does not advance `ki_pos`. Our Linux 7.3 does advance the position of
a write that extends the file, so the old expected-failure test passed there.

**Fix.** The mount cannot move the position, and a request does not tell where its offset came from. So for each request of such a descriptor, `PositionGuard` reads the
caller's system call. If that is no read or write of the file, it reads the positions of the caller's descriptors, and if one equals the offset, the entries of its submission queues.
After an io_uring call at the position, the next call at that same position gets `ESPIPE`, with all of its requests. A write-only descriptor of a hidden opener is now cached, which is exact.

| Option | Why not |
|---|---|
| Cache each descriptor | A read-write one could be mapped shared without the ownership. A waiting write would block the file's readers, and show its bytes. |
| Refuse each repeated offset of an io_uring worker | A database or QEMU rewrites its header with an explicit offset. A read, or a write with `O_DIRECT`, may have no worker. |
| Move the second write to the end of the first | A seek back to the same position sends no request. |

**Cost.** Each request of such a descriptor needs a worker and two reads of `/proc`, and an asynchronous one a read for each of its process's descriptors. [740](740-misattributed-ring-entries.md) has measurements.
A program that seeks back to the start of its only io_uring call gets `ESPIPE` too. A waiting write of a hidden write-only descriptor has the gaps of a cached write.

**What remains.** A read-write descriptor of a caller that `/proc` hides: each of its requests could be a `pwrite`. `test_hidden_ring_write_at_the_position_overwrites_nothing` is expected to fail.

**Tests.** `test_write_at_a_position_that_a_ring_has_not_advanced_overwrites_nothing`, `test_ring_read_at_the_position_repeats_no_bytes` and
`test_hidden_write_only_descriptor_advances_its_position` fail without the fix. `test_explicit_offset_can_repeat_the_position` guards against false refusals.
