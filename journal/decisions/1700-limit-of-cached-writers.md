# The limit of cached writers, and the ways past it that failed

## Problem

On Linux 6.12 to 6.18 a sole writer stays cached ([1362](1362-cached-writers.md)). The main job's roofline of 10 to 12 GB/s was an estimate for direct descriptors,
and its target at 80% duplicates was 8.

## The roofline

Servers that read each request into one of 64 buffers and discard it, on an idle machine with 32 EPYC cores and Linux 6.18. Each figure is one run, in GB/s.
The first two lines are `fuse_roofline`, and the others its prototype, which was not kept.

| Server | 1 stream | 4 streams | Caller's CPU µs a MiB, 4 streams |
|---|---|---|---|
| **Cached**, polling | 1.62 | **6.27** | |
| Direct, polling | 4.66 | 17.1 | |
| Cached, sleeping | 1.38 | 5.82 | 452 |
| Cached, polling | 1.71 | 5.69 | 479 |
| Cached, polling, with one warm buffer | 1.90 | 5.87 | 507 |
| Cached, polling, drops the pages after each reply | 1.57 | 4.45 | 677 |
| Cached, on the caller's processor | 2.01 | 6.55 | 453 |
| Cached, on the caller's processor, drops the pages | 1.67 | 5.61 | 433 |
| Direct, polling | 4.95 | 12.0 | 41 |

Three later runs of `fuse_roofline` on another such machine gave 6.51, 6.54 and 6.82 for cached streams, and 17.4, 16.6 and 17.3 for direct ones.

**No server reached 8 GB/s with four cached streams.** Two thirds of a write are the caller's own time in the kernel. Of that, 30% is its copy, and most of the rest is
the allocation, charge and insertion of 256 single pages. Four streams slow each other by about 15% even here.

## A direct descriptor is not exact

We read `fs/fuse/file.c` and `io_uring/rw.c` of Linux 6.12.124. For 6.18 we rely on [800](../bugs/800-synchronous-direct-io.md) and on the mount's probe. A descriptor's mode is fixed by the reply to its
`OPEN`. After an extending write at the offset -1, io_uring stores the unchanged offset as the position, and then posts the completion.

| Option | Why not |
|---|---|
| Direct if the opener has no ring, or a seccomp filter forbids one | The descriptor can be inherited or passed, or a ring can be created later. None of that sends a request. |
| Direct if `kernel.io_uring_disabled` is 2 | Existing rings continue, and the setting can change while the descriptor is open. |
| Advance the position through `pidfd_getfd` | Before the reply, io_uring overwrites it. After the reply, the program may already have used it. |
| Shift later writes by the lost distance | `lseek` sends no request, so a seek back to that offset looks the same. |
| Refuse io_uring's first write, which is recognizable | Programs that work today would fail, also those with explicit offsets. |
| Open cached, and set `O_DIRECT` on the caller's descriptor | The kernel then advances the position of an extending write. But `F_SETFL` replaces all flags, so it could undo another thread's `O_APPEND`. |
| `FOPEN_PASSTHROUGH` | The mount would see no write, and could not take the file back for another host. |
| Direct on Linux 6.12, which loses the position only with `O_DIRECT` | `fcntl` can add that flag. An extending write is exact with it today, and would then depend on `PositionGuard`. Kernels up to 6.11 have that gap already. |

Forcing direct descriptors on 6.18 shows what other kernels gain, before [1701](../bugs/1701-delayed-uploads-stalled-duplicates.md): `write-0` 2.43 against 2.16, `write-50` 3.63 against 3.20,
`write-80` 4.62 and 5.17 against 3.48 and 3.92, and `stream-100` 2.34 against 1.56.

## A shorter cached write

| Option | Result, GB/s |
|---|---|
| Drop each MiB after its reply, so that the caller gets warm pages | `write-80` 2.90, 3.38 against 3.48, 3.92. The caller's CPU time rose by a third: the drop contends with its next write. |
| Drop each 4 MiB from another thread | `write-80` 3.96, 3.82; `stream-100` 1.52, 1.43 against 1.59, 1.56. |
| Read on a thread that follows the caller's processor, and let the loop sleep | `write-80` 3.65, 3.75 against 4.25, 4.12. The handover to the loop took 70 µs. |
| The same with a polling loop | 4.09, 4.39, for 20% more CPU time of the host. The caller's own time fell by a fifth, and the wakeups took that back. It is the commit named above. |
| Do not warm the next buffer | `stream-100` 1.48, 1.50 against 1.59, 1.56. |
| Splice the request, detach its pages, reply, and then copy | Not measured. A write of 1 MiB needs a pipe above the default limit, which the machine refused. Detaching 256 pages alone took 110 to 170 µs, as long as the copy. |
| Create the pages ahead of the writer | Not possible. `NOTIFY_STORE` raises the size, readahead ends at it, and a write needs the inode lock. |
| Requests above 1 MiB | The workload's calls have 1 MiB. |
| FUSE over io_uring | Not measured. It would run on the caller's processor, which gave the null server 13%, but our handlers run on one loop. |

## Where a write's time goes

`write-80`, medians for each MiB: the caller 500 µs, the mount's read 180, and the handler with its reply 50. The null server needs 670 to 690 for all of it.
The means add 60 µs in which the loop runs other callbacks, and 30 to 100 of throttling, most of which was [1701](../bugs/1701-delayed-uploads-stalled-duplicates.md).
The `fsync` of a file of 256 MiB takes 12 ms, or 5%, and the last file is visible 26 ms after its close.

At 0% duplicates the machine's processors are the limit: the hosts, the nodes and the callers use 11 CPU seconds a GB.
