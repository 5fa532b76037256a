# An eviction left the first part of an append

**Found by** the history audit ([504](504-eviction-cuts-an-append.md)). A host synced an append of 3 MiB over a slow link, failed and was evicted. The live file kept 2 MiB of it.

**Cause.** The kernel divides a write call into requests, which commit separately, and marks none as the last.

**Fix.** The parts still commit at once, so an append can exceed the journal, but the file's size does not grow until the last one has. Only the owner reads the extents beyond the size.
An eviction copies them for the export, and removes them from the live file. Any other end of the ownership exposes them.

A request can have a successor if it has the maximum size, or ends a first page that was not cached. For such a request, the mount reads the thread's count of write calls in
`/proc`, which the kernel raises just before a call returns. The call has ended at its next shorter request, at another call's request, at an `FSYNC`, whose caller holds the inode lock, or once that count has changed.
A close, a drain and another host's read check the count first, so no timeout decides what they see.

| Option | Why it was rejected |
|---|---|
| Take the call's length from `/proc/TID/syscall`. | For `writev` it is in the caller's memory, whose lock a thread can hold while it waits for this mount. A call can also end short. |
| Hold the records on the host. | They block flow control and the journal, which the rest of the call needs. |
| Expose the parts, and truncate at the eviction. | Readers would lose bytes that they have seen. |

**Cost.** Two reads of `/proc` for each such request of an append, and one for each other descriptor that extends a file. One more record if a call ends with such a request.
If no record follows the committed parts, an eviction drops them with no export; no sync has covered them then.

**What remains.** An eviction can still cut:

- a write with neither `O_APPEND` nor `RWF_APPEND`, and an `RWF_APPEND` write through a descriptor that has `O_DIRECT` or has also extended the file without that flag;
- an uncached append with `O_SYNC` or `O_DSYNC`. Its last request is confirmed before the mount can know that it was the last, so an eviction must keep it;
- an append by io_uring or AIO, or of a caller that `/proc` does not show, or that the kernel divides elsewhere, as after a page fault in its buffer.

The audit accepts a cut by an eviction only for synchronous appends, and for `RWF_APPEND` with `O_DIRECT`. The simulator's kernel model has no count of calls, and so hides no append.

**Tests.** `test_evicted_appends.py`. Entry [822](822-synchronous-appends.md) adds uncached synchronous appends.
