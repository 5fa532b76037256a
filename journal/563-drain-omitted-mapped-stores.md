# `drain` omitted the stores to a mapping

**Found by** an independent tester (a model). A process stored to a shared mapping, `drain` exited 0, and a power cut lost the store.

**Cause.** Nothing started the kernel's writeback.

**Failed attempt.** 7829d04 dropped the pages of each open file that may have a writable mapping, which writes them back. Another tester (a model) then lost synced data
in 3 of 3 runs: a process read a local file with `O_DIRECT` into such a mapping, and the drop probably detached the pinned pages. That is worse, so we undid it.
Other drops of a mapped file's pages may have the same effect, which we have not tested.

**State.** Open. `sync_file_range` would keep the pages, but needs an open, which breaks another process's lease.

**Test.** `test_drain_commits_earlier_stores` is expected to fail.
