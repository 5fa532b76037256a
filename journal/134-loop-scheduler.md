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

## Cost

A long callback on a lightly loaded node now delays all loops, until a watchdog adds a thread after 1 to 2 ms. An
io_uring belongs to its loop again, so with several running threads a completion can wake two.
