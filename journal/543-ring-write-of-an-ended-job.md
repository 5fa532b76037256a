# An ended job's io_uring write overwrote later data

**Found by** an independent tester (a model). `fio --ioengine=io_uring` waited for another host's file, and was killed and reaped. Seconds later that host wrote the block and closed
the file, and the dead job's write replaced it.

**Cause.** The request gets no interrupt, and the exit does not await it. The probe of its caller found no thread, which counted as a hidden caller.

**Fix.** The end of the thread counts as a handled signal, which ends the wait for the ownership. It must not cancel other waits, because the kernel also ends the idle workers of a live process.

**Cost.** In that case, a write that waits for another host gets `EINTR`.

**What remains.** The probes are 0.2 to 0.3 s apart, and a hidden caller has no thread ID.

**Test.** `test_ring_write_of_an_ended_job_overwrites_no_later_write`.
