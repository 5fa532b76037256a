# The target latency of the upload window

## Problem

A node shrank its upload window while uploads took over 30 ms (043). On separate machines they took 145 ms, so every window stayed at its minimum of
12 MiB, whether or not a larger one would have helped (1500).

## Options

| Option | Verdict |
|---|---|
| 30 ms above the lowest recent latency | On paper: a saturated disk never shows its unloaded latency, so the queue becomes the base, and grows with each period. |
| Each node sometimes returns to its minimum, and measures | On paper: leaders share their followers, so each measures the others' queues, with the same growth. |
| **All nodes do that at the same wall-clock time** | Chosen, with a period of 4 s and a target of 1.25 times the median, from 30 to 500 ms. |

The clocks affect only this estimate. If they disagree, the target can rise to its limit, and the window to the node's credits.

## Evidence

Only simulated, in `SharedDiskCreditsTest`: four leaders share a disk of 1,000 MiB/s.

| Path | Minimum windows, calculated | The test requires |
|---|---|---|
| 150 ms | 320 MiB/s | Over 850 MiB/s, at a median under 220 ms |
| None | 1,000 MiB/s at 48 ms | Over 900 MiB/s, at a median under 75 ms |

Where a disk or link is the limit, the queue is now up to a quarter longer, for no gain. The run of 1500 was near the pace of its slowest node, so it may be such
a case. It has not been repeated.
