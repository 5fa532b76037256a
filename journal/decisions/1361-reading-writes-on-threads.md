# Reading large writes on several threads

## Problem

The kernel copies a `WRITE` in the thread that reads it. That was the loop, so 16 writers shared one core for their copies, and each
other request waited behind them. In a profile at 80% duplicates, the copy was about 60% of the loop's time.

## Decision

The loop submits single reads to four threads, and a sequencer on the loop restores the kernel's order. The prototype had threads that
read until the queue was empty, and a sequencer under a mutex. With single reads, the loop still decides about each message: the limit of
unanswered writes and the spill apply unchanged, no lock is needed, and the simulator runs the same code. In a third of its kernels
every request starts overlapping reads, and in another third every write does. The planted bug `reorder-overlapping-reads` reverses the order of such messages.
No workload noticed that in 1,000 seeds, so the model now checks the order of dispatch itself.

At most six reads are pending, so the buffers add up to 12 MiB.

Two runs each on 4 cores of a very busy machine, with direct writers ([1360](1360-untracked-readers.md)), in GB/s of duplicates:

| Threads read | 1 writer | 16 writers |
|---|---|---|
| Never | 1.48, 1.64 | 1.67, 1.97 |
| **If a request is queued behind a large write** | 1.58, 1.93 | 2.51, 2.79 |
| After each large write | 1.33, 1.51 | 2.34, 3.28 |

We expected a lone writer to gain, because the loop could push chunks during the copy. Two more wakeups for each write cost more than that.
