# A hung cache disk kept the journal of a killed mount locked

With the filesystem of `--cache-directory` frozen, a mount got SIGKILL. The next one, without a cache, failed after 24 s with "the file is in use by another process", so confirmed writes could not commit. An independent tester of the clients found it.

**Cause.** The cache's threads shared the process's descriptor table, and one was in an uninterruptible `pwrite`.

**Fix.** They are now an `IsolatedThreadPool`, whose threads keep only the cache's file. Such a thread cannot log, so the main loop logs a write error at the next store or at the stop.

**Still open.** After SIGTERM the journal is free, but the process stays until the disk answers. The report suggested not to join the threads. That would not help, because Linux reports a process's exit only after that of its last thread; the cache would need its own process.

**Cost.** Each new thread of the cache copies the descriptor table and closes the copies. That was not timed.

**Tests.** `test_hung_cache_disk.py`; its second test is an expected failure.
