# A failed start of a thread ended the process

**Found by** a reviewer (a model). `ThreadPool::Post` threw `std::system_error`, which nothing catches.

**Fix.** A pool whose other threads will run the work continues. Otherwise it retries for 5 s, and then aborts with a message that names the limits. Waiting longer could leave callers in the kernel for ever.

**Cost.** The caller, which can be an event loop, blocks during the retries. Threads outside these pools, such as RocksDB's, are unchanged.

**Tests.** `UsesItsOtherThreadsIfNoneCanStart` and `RetriesTheStartOfItsFirstThread` of `ThreadPoolTest`.
