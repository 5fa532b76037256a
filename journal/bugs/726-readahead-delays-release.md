# Pending readahead keeps a closed file's lock and ownership

**Found by** an independent tester (a model). At 1 MiB/s, another host's `ln` got `EBUSY` after the close, and its `flock` waited up to 71 s.

**Cause.** Asynchronous `READ` requests hold the kernel's file, so `RELEASE` follows them. `FLUSH` does not tell whether a close is the last.
Replies of up to three chunks also used the control connection, where a recall waited behind them.

**Fix.** Readahead that is pending 500 ms after a close of its handle gets an error. The kernel reports that to nobody, and requests each page
again if it has a reader. A `READ` of several pages is readahead, because FUSE has no large folios. While more than 8 chunks are requested,
all reads use the bulk connection.

**Cost.** After such a close of a duplicate descriptor, those pages are read one at a time.

**What remains.** `munmap` sends no request, so readahead still delays a release that follows it. So does a readahead of a single page.

**Tests.** `test_stalled_reads.py`. Its `test_the_close_of_a_duplicate_fails_no_waiting_read` checks the assumptions about the kernel.
