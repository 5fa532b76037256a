# Push batching

## Problem

The first version sent a Prepare as soon as a megabyte was hashed. One stream of duplicates then cost
the hive 1.5 CPU s/GB although it stored nothing. Over a third of the profile was context switches and
wakeups: a batch is divided among all chunk shards, so an Offer held one or two hashes.

## Changes, each by itself

Three alternating runs with 3 nodes, on a 32-core machine with a load average of 40 to 80.

| Change | Workload | Hive CPU s/GB, before | After | Rate |
|---|---|---|---|---|
| Collect 8 MiB or wait 10 ms | 4 mounts, duplicates | 0.47, 0.59, 0.59 | 0.45, 0.43, 0.50 | No change |
| Wait 60 ms, not 10 | 4 mounts, new data | 6.38, 6.47, 6.26 | 6.05, 6.13, 5.92 | 0.23–0.35 to 0.28–0.40 GB/s |
| The same | One stream, new data | 6.50, 6.94, 7.21 | 6.40, 6.53, 5.85 | 0.45–0.50 to 0.54–0.63 GB/s |

The wait ends when anything awaits a commit, at half of the backlog limit, and at the flush of a large
file, so it adds nothing to close-to-open latency.

## What did not help

- **Sending 1.5 MiB early when nothing is in flight**, to overlap a frame's upload with its writing.
  Frames per second went from 19.9, 17.7, 19.2 to 23.0, 18.6, 18.5, and hive CPU rose by 20%.
  Reverted. Sending at the flush, which stays, showed no gain above the noise either. On an otherwise
  idle machine an 8 MiB frame takes about 7 ms to write, 6 ms to fsync, and 21 ms to rename, because a
  rename in a shared directory waits for the commit. Only an asynchronous rename, with entries that stay
  hidden until their content commits, removes that. It came later (143-frames.md).
- **32 MiB batches, and hashing 4 MiB at a time.** No difference above the noise, which was 2x even on
  a dedicated virtual machine.
- **A 48 MiB buffer with a 32 MiB initial backlog** gave one new stream 0.68, 1.29, 0.63 GB/s against
  0.53, 0.78, 0.52, with a slower fsync. The buffer is now 32 MiB, a compromise that is not measured by
  itself. The initial backlog stays at 4 MiB, which the lag on slow links needs.

## A wrong suspect

Publishing small files from several hosts seemed to take 50 ms each, which looked like this timer.
`strace -T` showed a median of 4 ms per create, and one create of 1.02 s: the first concurrent creates
in a directory waited for each other's revocation of a negative entry. Every multi-host rate above
includes that second, which has since been removed.
