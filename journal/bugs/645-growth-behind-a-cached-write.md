# A waiting cached write blocks each `stat` of its file (open)

**Found by** a reviewing tester (a model), as a regression of [308](308-growth-after-a-lock-timeout.md) and [310](310-file-position-of-io-uring.md). While a write awaits
another host's file, and that host extends it, opens, `stat` and reads on the writer's host wait for up to 30 s.

**Cause.** The write holds the inode lock, which growth needs. If it covers part of a page that is not cached, it also locks that page, where each invalidation stops.

**An attempt that we did not merge.** After 250 ms, the size could rise beside such a write, once its pages were dropped or not up to date. That ended before the write applied.
A blocked invalidation was repeated without the locked page. That page has no valid bytes until a `READ`, which the mount would have seen.

It lacked a passing history audit: both runs failed, with timeouts on an overloaded machine. Of 480 simulator seeds, three failed. 6440149 showed the older bug [741](741-reader-of-a-page-beyond-the-size.md).
We have not shown whether the attempt caused 6450044 (an incomplete record in a log) or 6450148 (an unexpected `EINTR`).

**Its cost.** With a locked page, each update took 250 to 500 ms, and left a thread blocked until the write ended. After 64 growths within that page, updates waited as before.

**Its limits.** A read of the locked page waits in the kernel, which no reply or notification can change. An append would copy the rest of its call below the new size, and a request
does not tell whether it is the last. A lower size would need the page's lock.

**Test.** `test_waiting_cached_write_delays_no_stat` is expected to fail.
