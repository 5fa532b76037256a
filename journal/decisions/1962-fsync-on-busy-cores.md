# A timer wakes the loop after a sync on busy cores

## Problem

With a spinning process on each core, a 4 KiB write with `fsync` still took one scheduler tick, 4 ms ([1441](1441-one-journal-sync.md)).

`perf sched` showed 765 waits above 1 ms for the main loop, and 17 for the disk thread. The traced ones followed the same event: the disk thread woke the loop on its own processor.
The kernel then chose the spinning process, and both threads of the mount waited for the next tick. Wakeups by the disk's interrupt or by the caller preempted that process at once.
Our explanation is that the mount's scheduling group has just run and so is not eligible, and that nothing repeats the choice before the tick.

## Options

`bench/journal_sync.py --cores busy` on four cores of a busy machine with Linux 7.3, two runs each. The lines are from three series.

| The disk thread | fsyncs/s | Without, in the same series |
|---|---|---|
| Wakes the loop, and then itself after 100 or 200 µs | 534, 506; 581, 477 | 387, 308 |
| Sets a timer that wakes the loop after 15 µs | 312, 251 | 329, 431 |
| After 40 µs | 769, 511 | The same |
| After 80 µs | 1,184, 2,035 | The same |
| After 80 µs, only after a late wakeup | 1,669, 680 | 378, 266 |
| **After 120 µs, only after a late wakeup** | **2,191, 2,398** | The same |
| After 200 µs, only after a late wakeup | 1,528, 759 | The same |

The first option fails whenever the disk thread is preempted before it sets its timeout.

## Decision

If the loop receives the result of a journal sync 1 ms late, the results of the next 100 ms wake it by a timer. The median fell from 4.0 to 0.29 ms, and the p99 from 8.0 to 4.2.
Without late wakeups nothing changes. Untar gained nothing beyond the noise: 692 and 450 files/s against 341 and 461.
