# `drain` omitted the stores to a mapping

**Found by** an independent tester (a model). A process stored to a shared mapping, `drain` exited 0, and a power cut lost the store.

**Cause.** Nothing started the kernel's writeback.

**Fix.** A drain first drops the pages of each open file that may have a writable mapping, which writes them back.

**Rejected.** `sync_file_range` would keep the pages, but needs an open, which breaks another process's lease.

**Cost.** Such files lose their cached pages at each drain. A drain waits for a write that has locked one of those pages.

**Test.** `test_drain_commits_earlier_stores`.
