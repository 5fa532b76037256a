# Thread sharing between loops

134-loop-scheduler.md has replaced this design.

## Problem

A request crosses from its connection's loop to its shard's and back, and so does every Raft message. On a
lightly loaded node each crossing wakes a thread. A saturated metadata shard has the opposite problem: its loop
also served a share of the sockets, and made a system call to wake a thread for nearly every reply.

## Options

| Option | Verdict |
|---|---|
| A connection for each pair of loops | No crossing, but 16 times the connections, and no batching over shards. |
| The shard's thread writes to the socket | Helps an idle node and hurts a hot shard. |
| A work-stealing scheduler | Replaces the event loop, and io_uring ties operations to threads. |
| Separate loops for connections, and a thread with spare time runs a sleeping loop | Chosen; the only one built. |

Journal 024 tried the last idea and dropped it. Four things differ now:

- Connections have loops of their own, so a saturated shard does no socket work.
- The rule is the remainder of a 100 µs slice, not an average of earlier run times.
- A thread with no time left wakes one other thread and passes it all its sleeping loops.
- An io_uring belongs to the thread and not to the loop. Otherwise a completion wakes both threads.

## Measurements

Node CPU s/GB on an idle 32-core machine, three alternating runs:

| | Without | With |
|---|---|---|
| Duplicates, which are all small messages | 0.373, 0.347, 0.300 | 0.289, 0.317, 0.275 |
| New data | 5.21, 5.42, 4.90 | 5.07, 5.68, 5.02 |

A slice of 300 µs gave 5.10, 5.29 and 4.74 for new data, within the noise. Publishing 4 KiB files on 8 cores was too
noisy to tell: 6.4 to 9.3 ms of node CPU per file with sharing, and 6.8 to 9.6 without.

## Cost

A node has three times the loop threads, mostly asleep. A callback that blocks now stalls two loops. Mounts do not
share threads, because encryption would take time from the FUSE loop.

## Small uploads

A batch of up to 16 KiB is uploaded with no Offer, which saves a round trip, at the price of sending a small
duplicate. Up to 256 KiB are compressed, verified and aligned on the loop instead of a worker. Neither was timed by
itself.

## ThreadSanitizer

It found no race in the loops. Two reports are suppressed: blocks that uninstrumented RocksDB decompresses into its
cache, and idle pool threads that a stopping node does not join. `test_power_cuts_lose_nothing_that_was_confirmed`
failed in one of three sanitizer runs, at a load average of about 150. Its output was not kept, so the cause is unknown.

## An unexplained stall

In one run of the system tests at a load above 200, two clusters failed within the same five seconds: a
node stopped sending heartbeats without a log line, and a starting host got no answer from any node.
Twelve repeats of both tests on a quieter machine passed, and reading the loops and the thread pool for
a lost wakeup found none. The coincidence suggests the machine, but that is not shown.

A second investigation found no fault in the loops, and evidence against the machine:

| Check | Result |
|---|---|
| `models/loop_wakeup.pml` of commit b0f29c5: every interleaving of a loop's thread, its timer and three posters | No lost wakeup in 31,018,058 states. Removing any of four rules loses one. |
| A cluster that writes on 2 cores beside 13 busy loops, which is the same load per core | No election and no log line. An unrelated program at the tests' nice level paused for 1.96 s. |
| An idle cluster, and a program that only sleeps on each core, for 90 minutes at loads of 30 to 170 | The cluster logged nothing. The program paused eight times for 0.6 to 1.1 s, its 0.2 s sleep included. |
| The kernel's counters, in the same boot as the failure | 191,709 allocations had waited for direct reclaim, and *all* runnable tasks had waited for memory for 44 s in total (`/proc/pressure/memory`). There was no TCP memory pressure and no OOM kill. |

Mounts do not share threads, and the two clusters shared only the kernel. So the likely cause is that tmpfs data
had exhausted the memory. The counters have no timestamps, so this remains an inference. One second of silence
starts an election by design.
