# An ended job's io_uring write overwrote later data

**Found by** an independent tester (a model). `fio --ioengine=io_uring` waited for another host's file, and was killed and reaped. Seconds later that host wrote the block and closed
the file, and the dead job's write replaced it.

**Cause.** The request gets no interrupt, and the exit does not await it. The probe of its caller found no thread, which counted as a hidden caller.

**Fix.** The end of the process counts as a handled signal, which ends the wait for the ownership. Our first fix used the end of the thread. But the kernel ends an idle worker after 5 s,
and another tester (a model) got `EINTR` in a live `fio`. `test_aio_write_outlasts_its_thread` shows that. Our second fix missed a process that nobody had reaped, as a third tester (a model) found.

**Cost.** A thread that ends before the first probe, within 0.1 s, has no known process. If its write waits for another host, it gets `EINTR`.

**What remains.** The probes are 0.2 to 0.3 s apart, and a hidden caller has no thread ID. [640](640-ring-write-after-an-exit.md) closes both.

**Test.** `test_ring_write_of_an_ended_job_overwrites_no_later_write`.
