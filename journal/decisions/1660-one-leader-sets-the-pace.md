# 1660: One leader sets the pace

## Question for separate machines

In [1500](1500-where-the-time-goes.md) one leader held its whole upload window for 450 ms, and was idle for a third of the time. One machine cannot say why, because its
cores limit nodes and mounts alike, and the simulator has only the limits that a test gives it.

1. Is that leader limited by its window, or by its machine? A larger window answers that.
2. What do moving its leaderships, and sending its copies to extra voters ([1661](1661-late-followers.md)), gain with 24 unequal machines and 800 mounts?

The smallest set with those counts has 24 node machines with 8 vCPUs, and 32 host machines with 4 vCPUs and 25 mounts each. Hosts were 90% idle with eight.

## First answer

768 chunk shards, and two new files of 16 MiB from each mount: 26.9 GB, verified on another mount. The bare path stored 2.65 GB/s, which gives a limit of 10.1 s.
The runs followed each other within eight minutes, each on an empty pool. Steal time was 0% to 50%, and moved to other nodes from run to run. "Before" is bf71878e.

| Order | Program | Seconds | Over the limit | Longest visibility lag, s |
|---|---|---|---|---|
| 1, 6 | Before | 20.1, 21.8 | 2.0, 2.2 | 5.1, 5.2 |
| 2 | Leaderships move by credit wait, and one extra voter replaces a marked holder | 18.0 | 1.8 | 4.1 |
| 4 | The same with a minimum window of 48 MiB instead of 12 | 18.4 | 1.8 | 4.3 |
| 5, 9 | Late followers are bypassed, and no leadership moves | 15.7, 16.6 | 1.5, 1.6 | 3.9, 3.6 |
| 3, 7 | Both | 13.9, 16.1 | 1.4, 1.6 | 3.6, 4.0 |
| 8 | Both, but late means 500 ms and eight times the median | 19.3 | 1.9 | 6.9 |

**The window is not the limit.** With 48 MiB no Offer waited, and up to 480 uploads waited inside single leaders instead, for their followers.
The old program was at twice the limit here, not three times. It has the window of [1303](1303-upload-window.md), which 1500 lacked, but the machines also differ.

## Moving leaderships

[163](163-storm-bystanders.md) had rejected this: in a closed loop the whole queue gathers at one leader, however little slower it is. That is true, so the moves are bounded.
In the simulator each node has one limit for received and sent bytes; the rates are fractions of what equal nodes can store.

| Version | Equal nodes | One node at 70% |
|---|---|---|
| No moves (12 nodes, 192 shards) | 0.945 | 0.68 |
| The signal is the age of the present waiters (9 nodes, one at 60%) | | Hosts send in waves, so two polls in a row rarely agreed, and one shard moved in 20 s. |
| The mean wait of the last second; any target with a short wait (9 nodes, 72 shards) | 0.88 against 0.94; nodes led 1 to 15 shards | 0.71 against 0.68 |
| A target leads at most a sixteenth more than its share, plus one | 0.93 | 0.80 |
| Only nodes near the longest wait shed: the others often only have the slow node as a follower | Not measured alone | 0.905 |

A move had a hidden cost. The Offers that waited for the old leader were granted there, and their credits idled for 1 s because the uploads went to the new one. They now fail
when the leadership ends, and the host repeats them with their present age. The router had repeated the first one. Neither was measured alone.

## Second question for separate machines

In the simulator, a bypass of late followers costs equal, saturated nodes up to 10%, which waiting before a change of the recipient reduces. The simulator has no steal time.

1. What does that wait cost on machines that stall?
2. Is a file visible within 10 s at 80% duplicates, and when a node's link is slow?

## Second answer

New machines of the same sizes, whose bare path stored 2.34 GB/s. Single runs, in this order.

| Load | Program | Seconds | Over the limit | Visibility: median, 99%, the last, s |
|---|---|---|---|---|
| New data, limit 11.5 s | All changes | 15.9 | 1.4 | 0.9, 3.1, 5.9 |
| | Before | 16.2 | 1.4 | 1.0, 2.6, 3.8 |
| | No wait before a change, no mark by timer | 17.2 | 1.5 | 1.0, 3.7, 4.8 |
| | With the wait, no mark by timer | 17.3 | 1.5 | 0.9, 3.0, 7.8 |
| 107 GB at 80% duplicates, limit 9.2 s | Before | 19.8 | 2.2 | 0.7, 6.3, **10.7** |
| | All changes | 16.2 | 1.8 | 0.6, 5.2, 9.1 |
| New data, one link at 900 Mbit/s | Before | 20.5 | 1.8 | 0.9, 4.0, 5.2 |
| | All changes | 16.8 | 1.5 | 0.9, 3.7, 5.1 |

The wait costs nothing that these runs can show. **The old program's run of 16.2 s was as fast as the new ones.** It had 40 leader changes, which is one mark,
against 191 to 298 in those. The lag of 7.8 s was one file, and the next took 3.4 s; its cause is not known.
The latest files at 80% had mostly been accepted within 0.4 s, all 32 MiB of them, which the throttle allows only after duplicates.

## Smaller changes

| Change | Evidence |
|---|---|
| The control leader's poll starts the measurement of the upload window, instead of the wall clock. | `SharedDiskCreditsTest` keeps its limits. Under a control leader of 0.3.0 the target stays at 30 ms. |
| A timer that is late in nearly every round counts as a lasting delay. Its interval is now random, because a fixed one can fall into step with periodic stalls. | `slow_requests.py`, 6 nodes on four cores of a busy machine, two runs, with a node that runs a fifth of the time: 0.86 and 0.83 of the healthy rate, and a p99 lag of 157 and 160 ms. Before: 0.80 and 0.60; 293 and 395 ms. |
| The write throttle's target lag follows the latency of Prepares. It had fallen to its base once the lag without any queue exceeded 0.5 s. | Simulated, a round trip of 100 ms: one writer stores 16.3 MiB/s instead of 4.7. |
| A probe of 300 ms is no reason for a mark if the median is over half of that. | `OverloadedPoolTest` marked one of three equally congested nodes once its timing had changed. |
| A replay for which a caller waits counts as overdue on the nodes, also its Offers that already wait. | Simulated, 16 hosts with 8 MiB each: the reader waits 4.0 s instead of 19.2. |

Not built: the credit wait as evidence for a slow mark. A queue does not show that a node is much slower, a mark lasts 30 s, and the two gradual mechanisms act sooner.
Nor can hosts avoid waiting for one leader: every file needs all of them, so a deeper pipeline only moves the wait into the lag.

## Third question for separate machines

Does a limit on the backlog of duplicates end the late files at 80%, and what rate does it cost? Only hundreds of mounts with real queues set that limit.
[1662](1662-backlog-of-duplicates.md) has the answer. Those machines had 20% steal time on average, and their bare path stored 1.71 GB/s. They also ran new data once more:

| Program | Seconds | Over the limit | Visibility: median, 99%, the last, s |
|---|---|---|---|
| Before | 39.9 | 2.6 | 1.8, 5.6, 8.7 |
| 736ccf32 | 27.1 | 1.7 | 1.6, 3.6, 5.4 |

After the second run `gc --wait`, which also finishes the repairs of marked and bypassed nodes, took **99 s**, and `fsck --deep` was clean.

## What stands in the way

- The nodes are still idle for 42% to 70% of the time. A slow node is relieved only after its queue has formed, and steal time moves on within seconds.
- Bypassed and marked nodes owe their copies afterwards. Only a placement by speed would remove that debt.
- Single files take 6 to 10 s while 99% take under 4.5. They are on different hosts each time, and the cause is not known.
- A restart can still hold large files for 2 s: in one of two runs of `slow_requests.py` on four cores of a busy machine, so `kProgressTimeout` is not the whole cause. Ten simulated restarts stay under 50 ms.
