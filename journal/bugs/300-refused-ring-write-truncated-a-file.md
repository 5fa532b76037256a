# A refused io_uring write truncated another host's data

## Problem

An independent tester (a model) found it without any fault. Host 1's io_uring write got `EBUSY`, and the file then lost
1 MiB that host 0 had synced and closed meanwhile.

The kernel rolls a failed extending write back with a truncation to its own size ([280](../decisions/280-rollback-of-a-direct-write.md)). We had assumed
that this needs `O_DIRECT`, as in the source of Linux 6.1 and 6.12. Linux 7.3 did it for an io_uring write through any direct handle.
And `/proc/TID/syscall` of an io_uring worker shows the registers of its creator for ever, so the mount did not recognize the rollback.

## Fix

The mount no longer asks which call a truncation comes from, or which flags its handle had. For each truncation through a handle to a size
that the kernel may have, it acquires the file. If that size is outdated and bytes of another host may lie beyond it, it corrects the
kernel's size and answers `EINTR`. The kernel ignores that for a rollback, and a repeated `ftruncate` names a size that is no longer suspect.

`/proc` still admits an `ftruncate` that removes nothing of another host. A thread whose program counter is 0 shows no call: `copy_thread`
clears it for a worker. The wait for readers trusted a worker's call in the same way, and no longer does.

| Option | Outcome |
|---|---|
| Only recognize workers in `/proc` | Rejected. With `O_NONBLOCK`, io_uring writes from the submitter's own thread, on its return from any call. |
| Refuse each truncation at an outdated size | Built first. Our own opens with `O_TRUNC` outdate sizes too, so concurrent rewrites on one host could get `EINTR`. |

## Cost

An `ftruncate` to exactly the size that the file had before another host extended it gets `EINTR` once, unless its process has taken a lock.
One to the kernel's size acquires the ownership, like a write.

## Test

`test_refused_ring_write_truncates_nothing`. It replaces nothing, but `test_recognized_ftruncate_needs_no_repetition` required the
admission by `/proc`. Two tests now require at most one repetition at the old size, and none at any other.
