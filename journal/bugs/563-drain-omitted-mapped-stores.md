# `drain` omitted the stores to a mapping

**Found by** an independent tester (a model). A process stored to a shared mapping, `drain` exited 0, and a power cut lost the store.

**Cause.** Nothing started the kernel's writeback.

**Failed attempt.** 7829d04 dropped the pages of each open file that may have a writable mapping, which writes them back. Another tester (a model) then lost synced data
in 3 of 3 runs: a process read a local file with `O_DIRECT` into such a mapping, and the drop probably detached the pinned pages. That is worse, so we undid it.
Other drops had the same effect ([660](660-drops-of-pinned-pages.md)).

**Fix.** The mount calls `sync_file_range` on its own node of each such file, [as for a seek](321-sparse-copies-omitted-mapped-stores.md), and never drops a page instead.
`drain` fails if the mount cannot open the node, or if a writeback has failed and no call has reported that yet. `syncfs` would need no open, but new kernels do not wait for it on FUSE (`SB_I_NO_DATA_INTEGRITY`).

**Cost.** One open for each file that is open for reading and writing and has cached pages. It breaks a write lease, and `drain` waits for the end of that.

**Tests.** `test_drain_commits_earlier_stores`, and the three tests of `drain` in `test_pinned_pages.py`.
