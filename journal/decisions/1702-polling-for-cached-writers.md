# Polling only shortly before the next cached write

## Problem

Since [1362](1362-cached-writers.md) the loop polled while the caller filled its next pages. Duplicates then cost the hosts 16% to 26% more CPU time than in 0.3.0 ([1510](1510-idle-machine-figures.md)).

## Options

An idle machine with 32 EPYC cores and Linux 6.18. The first two lines are from one series of three alternating runs, and the last two from an earlier series of two.

| The loop | `stream-100`, GB/s | Host CPU s/GB | `write-80`, GB/s | Host CPU s/GB |
|---|---|---|---|---|
| Polls for 900 µs | 1.68, 1.70, 1.69 | 1.22, 1.22, 1.21 | 4.53, 4.50, 4.60 | 1.61, 1.60, 1.58 |
| **Sleeps until 250 µs before the shortest recent gap ends** | 1.56, 1.63, 1.57 | 1.09, 1.12, 1.12 | 4.36, 4.54, 4.31 | 1.49, 1.44, 1.47 |
| Polls for 900 µs | 1.59, 1.56 | 1.27, 1.29 | 3.48, 3.92 | 1.80, 1.78 |
| Sleeps until the request | 1.47, 1.34 | 1.04, 1.12 | 2.81, 3.93 | 1.56, 1.51 |

## Decision

The timed wakeup saves 8% of the host's CPU time, and **costs 7% of a lone stream's rate and 4% of `write-80`**. Not polling at all cost a lone stream 11%. We expected the timer to keep
the whole gain, and did not find why it does not. A render host has other uses for its processors, so the CPU time decided.

## Smaller changes

| Change | Gain |
|---|---|
| Page-aligned write buffers | The median read of a MiB took 145 and 141 µs instead of 153 and 151. The rate did not change measurably: 1.56, 1.63, 1.57 against 1.66, 1.51, 1.59 GB/s. |
| Prefetching the sample that tests whether a chunk is compressible | 1.35, 1.35, 1.22 µs for each cold chunk instead of 2.74, 2.65, 2.52, in a loop by itself on a busy machine. That is 0.02 s/GB. |

## The other regressions of 1510

These runs had other changes of the same release, and no run of 0.3.0 beside them.

| Row | Now | 0.3.0 in 1510 |
|---|---|---|
| `binaries`, host CPU s/GB | 5.55, 5.98, 5.68; with the old polling 5.72, 5.88, 5.72 | 4.19, 4.04, 4.08 |
| `overwrites`, thousand writes/s | 21, 18, 19 | 15, 16, 16 |
| `overwrites`, the host's µs for each | 69, 78, 75 | 82, 84, 81 |

So polling was not the cause for binaries, as we had guessed. We changed nothing for overwrites. Three alternating runs on four busy cores, where nothing polls, showed no regression either:
17, 14 and 17 thousand writes/s against 15, 13 and 16 with 0.3.0.
