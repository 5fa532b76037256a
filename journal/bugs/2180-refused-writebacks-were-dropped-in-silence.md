# Stores to a mapping were dropped in silence at a quota and in a full pool

**Found by** two independent testers (models), of the history and of the administrator's tools. A job mapped a file, stored to it and unmapped it, while its project was at the quota or the pool was full.
The job and `drain` exited 0, the mount logged nothing, and all hosts read the old bytes. mold linked a program with 165 MiB of holes that way.

**Cause.** A writeback passed the same admission as a `write` call, although the kernel had long accepted its stores. The refusal was kept only for an `fsync` or a `close` of that file,
and `drain` looked for it only among the files that were still open.

**Fix.**

- The quota does not apply to a file's writebacks while it has a read-write handle that was opened below the limit. The rule is for the file and not for the handle, because the kernel sends a writeback through the handle of any mapping.
- In a full pool, a writeback goes to the write buffer and the journal like an accepted write, and commits within the pool's reserve. It fails only if the journal is full too and nothing has committed for 5 s.
- Each failed writeback is logged and sets the journal's loss flag, whatever the cause. That replaces the search of `drain` among the open files.

**Rejected.**

- No quota for any writeback: a project at its limit could then grow for ever, by `ftruncate` and `mmap` of an existing file.
- A direct handle for a file that is opened at the limit, so that `mmap` fails: that also refuses read-only shared mappings of a read-write descriptor.
- A loss only if no `msync` has reported the error: `drain` promises that all stores are committed, and the process that saw the error need not be the job that drains.
- Writebacks while a node's first disk has no space for metadata: zeros and duplicates need no chunk space, so no reserve would bound them. They still fail, and count as a loss.

**Cost.** A project can exceed its limit by whatever the mappings of already open files store. A read-write open in a project consults the host's copy of the quota states, which needs one request if that is 750 ms old.
Stores that a host discards because another host has the file now fail `drain` too.

**Test.** All of `tests/system/test_accepted_stores.py` fails on 0.4.0. The test of [987](987-truncating-open-failed-an-fsync.md) and `test_refused_writeback_leaves_no_bytes_in_the_page_cache` need a refused writeback, so they now open their files at a quota instead of filling the pool.

**Open: a regression.** A second tester used up a full pool's reserve with one mapping of 160 MiB, so another host's confirmed write could not commit until a file was deleted. The fix stays, because it replaces a silent
loss with a stall. `test_stores_leave_the_reserve_to_confirmed_writes` is its expected failure.
