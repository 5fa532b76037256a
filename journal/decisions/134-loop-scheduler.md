# A scheduler for a node's loops

## Problem

The nodes' profile was "flat" (131), but three nodes switched threads 15,000 to 18,000 times per GB of new data. A
node used under one core, spread over 18 threads. Each switch costs an interrupt and a halted virtual processor, and
the code that follows runs with cold caches. A node with a single loop gave the bound: 3.08 s/GB against 3.91.

## Design

The loops stay, and any of a node's threads runs any ready loop. The number of running threads is limited to what
the last 8 ms would have kept under 85% busy. Each loop keeps its own epoll descriptor, nested in the scheduler's, so a
mount runs the same loop code with no scheduler. One mutex replaces the lock-free handoff of 132.

| Option | Verdict |
|---|---|
| Fewer loops by default | Limits a busy node, and 024 found that four cost as much as sixteen. |
| Add a thread only when a loop has waited 500 µs | On paper: a saturated shard would share its core with the sockets for ever. |
| A limit from recent utilization | Chosen. 97% over 30 ms instead gave the same 3.39 s/GB. |

## Measurements

Node CPU s/GB on disk, with 4 mounts of 256 MiB to 1 GiB after a warm-up, in three alternating runs on 14 cores of a
machine at a load of 90 to 170. Each row adds to the one above, and the last three also include unrelated commits.

| Change | 0% duplicates | 80% | 100% |
|---|---|---|---|
| Before (b971bc4) | 4.06, 3.34, 3.45 | 1.07, 0.88, 0.82 | 0.34, 0.28, 0.23 |
| The scheduler | 3.65, 3.10, 3.29 | 0.88, 0.73, 0.80 | 0.25, 0.22, 0.19 |
| The disk queue limit (135), 2 MiB writes | 3.25, 3.38, 3.17 | 0.88, 0.80, 0.86 | 0.21, 0.22, 0.18 |
| Batches that grow to 16 MiB (136) | 2.94, 3.34, 3.23 | 0.82, 0.76, 0.84 | 0.19, 0.18, 0.18 |
| 1.5 MiB writes | 3.04, 3.17, 3.04 | 0.91, 0.75, 0.79 | 0.20, 0.18, 0.17 |

The loops' switches fell from about 9,000 to 2,900 per GB. **An idle machine gives higher figures**: 4.43, 5.05 and
4.49 at 0%, and 1.08, 1.19 and 1.09 at 80%, with the scheduler alone. The old build did not run there alternately.

## Cost

A long callback on a lightly loaded node now delays all loops, until a watchdog adds a thread after 1 to 2 ms. An
io_uring belongs to its loop again, so with several running threads a completion can wake two.
