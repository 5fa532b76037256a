# 1662: The backlog of duplicates in a saturated pool

## Problem

At 80% duplicates, files took up to 15 s to become visible ([1660](1660-one-leader-sets-the-pace.md)). Most of the latest had been accepted within half a second.
Duplicates commit at once, so they raise a host's limit to 77 MiB, as [165](165-lag-control.md) had noted. The next bytes were new, and that host had an 800th of the pool.

## Options

| Option | Verdict |
|---|---|
| Writers pause after a late commit | Rejected on paper: it helps only once 1 MiB from each host takes 10 s, and not at a common start. |
| Replies name the node's wait for credits | Rejected on paper: that wait rises a second after the queue, and says nothing about a host's share. |
| **Replies name the rate that each waiting host gets** | Built. Duplicates count up to 3 s of that rate, with a minimum. |

## Results

800 mounts on 24 machines, 80% duplicates, alternating single runs. On the first machines a mount started no file after 20 s, or 22 s for the old program. The runs with the limit also have 20 minutes of other changes.

| Machines | Program | GB/s | Over the limit | 99% of the lags, s | The longest, s | Files over 10 s |
|---|---|---|---|---|---|---|
| Bare path 1.71 GB/s | bf71878e | 3.65 | 2.3 | 7.3 | **15.1** | **13** |
| | No limit | 4.75, 4.67 | 1.8, 1.8 | 5.9, 5.8 | 8.8, 7.3 | 0 |
| | **Minimum of 4 MiB** | 3.38, 4.08, 4.44 | **2.5, 2.1**, 1.9 | 4.5, 4.0, 3.7 | 8.7, 6.8, 9.9 | 0 |
| Faster ones; bare path not measured | No limit | 8.27 | | 3.3 | 3.9 | 0 |
| | Minimum of 12 MiB | 7.33, 8.00 | | 2.8, 3.2 | 3.4, 3.7 | 0 |

**The limit costs about 15% of the rate in such a pool**, and 12 MiB about half of that. It shortens the lag of most files by a third, but not that of the last one.
The minimum stays at 4 MiB, because the 10 s are a promise: in `MixedWritersTest`, where eight hosts change to new data together, 12 MiB gives a lag of 14.2 s.
A pool in which fewer than 16 hosts wait at a node has no such limit.

## What remains

Hosts that all start in the same instant are admitted 3 MiB each before any reply. A pool that cannot store that within 10 s still breaks the promise.
