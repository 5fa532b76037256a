# The latency of one writer

## Problem

One program waits for each FUSE request, and each reply must wake a halted virtual processor. That bounds
`fsync`, untar, small write calls and a stream of duplicates (141-write-rooflines.md).

Unless marked, figures are three alternating runs on an idle 32-core virtual machine, with one change per row
switched off. Commits 07732cb and dd3a013 have the switches and the script. `fsync` ran for 1.5 s, and the
untar has 792 entries. Journals were 96 MiB, and streams wrote 1 to 1.5 GiB from a 32 MiB library.

## Changes that were kept

| Change | Figure | Without | With | Cost |
|---|---|---|---|---|
| Chunks that the journal holds are pushed once a second, not every 60 ms | `fsync` p99, ms | 1.41, 1.11, 1.20 | 0.77, 0.56, **2.45** | Small synced writes stay up to 1 s on the host alone. |
| The polling loop yields. Our guess: the kernel worker that completes a write waits for that processor. | `fsync` p90, ms | 0.41, 0.54, 0.35 | 0.32, 0.34, 0.37 | None seen |
| A predicted fsync starts its disk write at the preceding write | `fsync` p50, ms | 0.269, 0.269, 0.293 | 0.260, 0.269, 0.286 | A wrong prediction costs a disk write. |
| | The same on a noisy 8-core machine | 0.359, 0.311, 0.308 | 0.332, 0.286, 0.264 | |
| A bulk flush waits briefly for the hive | `stream-100` fsync, ms | 7.9, 5.9, 8.5 | 5.0, 5.1, 5.0 | With new data, on that 8-core machine, fsync took 61 to 66 ms instead of 31 to 47, at 0.41 to 0.49 GB/s instead of 0.47 to 0.50. |
| A write is answered before a worker is woken | `stream-100`, GB/s | 1.86, 2.25, 2.22 | 2.32, 2.07, 2.17 | The gain is within the noise. |
| The next write's buffer is warmed in steps, only while no request waits (without: not at all) | `stream-100` | 1.49, 1.87, 2.08 | 2.32, 2.07, 2.17 | |
| Bulk writes are hashed 4 MiB at a time, not 1 | `stream-100` | 2.32, 2.07, 2.17 | 2.33, 2.25, 2.31 | Measured for all writes; the code applies it after 32 MiB. |
| | `write-100`, six runs | 5.28 to 6.61 | 6.32 to 6.68 | |

ext4 gave a p50 of 0.137 to 0.179 ms and a p99 of 0.23 to 0.29 in those runs. No change moved the untar, at 0.60
to 0.70 s. It sends no request that the host could avoid.

The benchmark changed too: it now generates its data before the clock starts. Its own CPU time fell from
0.21 to 0.09 s/GB, so figures from before and after that are not comparable.

## Omitting confirmed chunks, measured again

080 measured it on a loaded machine.

| | Journal everything | Omit |
|---|---|---|
| `write-100`, GB/s, six runs | 2.06 to 3.80 | 5.28 to 6.61 |
| `stream-100` | 2.02, 2.02, 1.98 | 2.32, 2.07, 2.17 |
| Its host CPU s/GB | 1.31, 1.27, 1.29 | 1.04, 0.96, 1.01 |

Four of the six runs that journal everything gave 2.06 to 2.43, and two gave 3.74 and 3.80. The slow four may
include a stall that also hit five other runs: one create in the shared directory took 1.06 s. We reproduced it in
5 of 12 runs at commit d9a6d96, and in 0 of 20 at 7a61918, where revocations no longer wait for a directory's lock.

## What failed

**Following the caller** (commit 07732cb). A filesystem that does nothing is 8 times faster when it shares its
caller's processor. So a monitor thread pinned the main loop there, and the loop replied under `SCHED_IDLE`,
without which the scheduler moves the caller away.

| | Polling | Following |
|---|---|---|
| 8 cores, two runs: 4 KiB write calls, GB/s | 0.103, 0.105 | 0.146, 0.141 |
| 8 cores: `stream-100` | 2.03, 2.35 | 2.47, 2.53 |
| 32 cores: `stream-100` | 1.96, 1.82, 2.02 | 1.97, 1.75, 2.04 |
| 32 cores: untar, s | 0.58, 0.55, 0.51 | 0.72, 0.77, 0.68 |
| 32 cores: `fsync` p50, ms | 0.28, 0.30, 0.28 | 0.33, 0.32, 0.28 |

Context switches and policy changes were half of its profile, and background work no longer overlapped the
caller. We had nearly adopted it on the 8-core figures.

| Other attempt | Result |
|---|---|
| Polling for 600 µs instead of 150 (8 cores) | No gain |
| Predicting an archiver's `close` from its attribute changes (commit d9a6d96) | Untar 0.64, 0.60, 0.70 s against 0.64, 0.63, 0.61. Reverted. |
| 16 MiB push batches with a 32 MiB buffer | Hive CPU 0.33 to 0.39 s/GB became 0.30 to 0.31; `write-100` 4.9 to 5.9 became 4.9 to 5.0. |
| A 64 MiB buffer | `write-100` 5.62 to 6.70: no gain |

Not tried: a second thread for the kernel's copy, which is half of the main thread's time; an idle-priority
thread that keeps the caller's processor from halting; and the features of libfuse 3.18. Of those,
`HANDLE_KILLPRIV_V2` is in use already (073), io_uring needs a machine-wide setting, and parallel direct writes
do not help one writer.
