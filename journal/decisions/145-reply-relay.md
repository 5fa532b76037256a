# Replying from the caller's processor

## Problem

A trace of `fuse_request_send` gave these requests that the caller waits for:

| Row | Per file |
|---|---|
| Untar | About 10: `LOOKUP`, `CREATE`, 2.5 `WRITE`, 3.2 `SETATTR`, `GETXATTR`, `FLUSH`; one synced write |
| Cold read | 4: `LOOKUP`, `OPEN`, `READ`, `FLUSH` |
| Warm compile | `OPEN` and `FLUSH`, and 8.6 `LOOKUP` once per lease |

None can be dropped. `chown` causes the `GETXATTR`, and `FLUSH` ends `fcntl` locks. So the cost of a round
trip had to fall. Two threads with an eventfd and 5 µs of work, the server polling, two runs:

| Who wakes the caller | Median round trip, µs |
|---|---|
| The server, from another processor | 25.5, 27.6 |
| The same, while an idle-priority thread keeps the caller's processor from halting | 28.6, 28.2 |
| **That idle-priority thread** | 8.9, 9.2 |

We had blamed the halted virtual processor (142). The second row refutes that, and points to the interrupt
between processors.

## Decision

The main loop stays on its own processor, so background work still overlaps the caller; moving it was the
failure in 142. It hands each reply to a `SCHED_IDLE` thread that follows the caller. That happens only while
the mount polls, after 8 consecutive requests of one thread, and for messages up to 68 KiB.

The thread can be starved at any time. The main loop withdraws an offer after 8 µs, and repeats a taken reply
after 2 ms; the kernel rejects a duplicate. Until the thread's write has returned, its sleeping caller does not
count as having applied the reply (120).

## Gain and cost

Three alternating runs on a **shared** 32-core machine and disk, on 14 cores, at a load of 70 to 180. Polling was
forced on, because the mount does not poll at that load. The tree has 800 files in 66 directories.

| | Without the relay | With it |
|---|---|---|
| Untar, ms, each the median of three | 552, 614, 516 | 424, 373, 394 |
| Cold read, ms | 224, 221, 221 | 134, 176, 155 |
| Warm read, ms | 87, 92, 98 | 45, 48, 50 |
| Cold `find`, ms | 27, 24, 25 | 20, 23, 22 |
| First compile, ms | 624, 612, 622 | 469, 493, 416 |
| Later compiles, ms, each the mean of two | 361, 417, 522 | 311, 385, 365 |
| `rm -rf`, ms | 339, 359, 381 | 307, 332, 339 |
| 4 KiB write calls, GB/s | 0.101, 0.092, 0.101 | 0.162, 0.167, 0.155 |
| `fsync` p50, ms | 0.217, 0.227, 0.239 | 0.200, 0.178, 0.196 |
| `fsync` p99, ms | 0.57, 0.56, 0.61 | 0.41, **0.96**, 0.57 |
| Frames per second | 48.2, 46.5, 48.9 | 49.4, 46.7, 49.5 |

The mount's CPU time for 4 KiB writes fell from 10.3–11.7 to 9.5–10.0 s/GB: two threads spin, but for a shorter
time. The same commit polls for 700 µs after any request, which was not measured by itself.

With few idle processors the relay is a loss. One run each of uncached lookups, polling forced, with spinning
processes added to that machine's load:

| Spinning processes | Without: p50, p99 in µs | With |
|---|---|---|
| 0 | 28, 81 | 18, 79 |
| 7 | 39, 172 | 49, 227 |
| 14 | 33, 209 | 43, 1,082 |

The polling rule excludes the last case, but not certainly the second.

## The journal's write

8 KiB of direct I/O to written blocks, 1,600 interleaved samples each, in µs:

| Method | p50 | p99 |
|---|---|---|
| io_uring without a sync | 66 | 129 |
| **io_uring with `RWF_DSYNC`**, as before | 137 | 324 |
| The same after an `fstat` | 206 | 319 |
| io_uring, then `fdatasync` | 139 | 314 |
| Blocking `pwritev2` | 149 | 401 |
| `io_submit` | 133 | 246 |

We suspected that the journal's size check forced a timestamp update at each write, as in the third row. It uses
`lseek`, which does not. `io_submit` may have a better tail, but one run did not justify a second I/O path.

## Frames

A frame is about 10 ms of the writer's own calls, and about 11 ms in which one of its three syncs waits behind the
previous frame's replicas. Frames per second, three runs per cell, on the shared machine:

| Change | Without | With |
|---|---|---|
| An upload window of 6 MB on the host | 25–38 | 16–24 |
| Of 3 MB | 25–38 | 8–12 |
| One container write in flight per node | 43–49, 38–52 | 47–61, 54–58 |
| The same, once nodes limited their disk queue (135) | 40–46, 35–39 | 43–48, 35–42 |

None was kept. The row stays near 48, against 65 to 89 for a disk that writes four copies without a pause.
