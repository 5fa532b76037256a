# io_uring writes at the file position overwrote each other

**Found by** an independent tester (a model), on one healthy host, and in 0.2.0 too. Three writes with the offset -1 to a new write-only descriptor
succeeded, and left `thirdd,`. Node.js with io_uring kept only the last line of a stream.

**Cause.** The kernel does not advance the position after an asynchronous call on a direct handle ([309](309-short-transfers-of-io-uring.md)). Linux 6.1 takes that path only with
`O_DIRECT`, and Linux 7.3 always. The mount chose direct handles for sole writers, for speed, and since [303](303-readers-of-a-dropped-last-page.md) for all callers that `/proc` does not show.
A request does not tell that it is asynchronous, or that its offset was the position, so the mount can neither correct nor refuse it.

**Fix.** On such a kernel, or with `O_DIRECT`, the mount chooses a direct handle only for an appender, whose position decides nothing, or for lack of the ownership.
We recall the kernel's change from Linux 6.13, but did not verify that. It shares version 7.41 of the protocol with 6.12, so both count as new.

**This undoes the direct I/O of hidden callers on new kernels.** There it gave each such io_uring reader the same bytes for ever, and lost each such writer's data.
The race that it closed needs a reader that is descheduled for 250 ms between two steps of a call, and no real mount has shown it. So the older bug is the lesser one.
The model, which widens that race, shows it again: of the seeds 2,200,001 to 2,201,000, two read zeros, and three had a call of 0.8 to 1.1 s. The three that we replayed, one of them from a later run, had a new kernel
and either a read that slept for seconds or waits of 250 ms in turn. So `--kind kernel` is not in `make test` ([307](307-five-stalling-kernel-seeds.md)).

**Cost.** On new kernels, a sole writer copies through the page cache. 200 writes of 1 MiB took 0.80 to 1.00 s, against 0.31 to 0.50 s with 0.2.0
(three alternated runs, on four cores of a very busy machine; the builds differ in other changes too). The changelog has the cost to the main job. We did not measure `O_DIRECT`, which avoids that copy.

**What remains.** A descriptor that is opened for writing while another host has the file must stay direct, so that it cannot be mapped shared.
[641](641-outdated-file-position.md) refuses its calls at an outdated position. A read with `O_DIRECT` at the offset -1 does not advance the position on ext4 either, which we checked.

**Test.** `test_ring_requests_advance_the_file_position`.
