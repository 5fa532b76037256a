# 1920: Two slow links, and an early mark

## Problem

With two links of 25 MiB/s the pool ran at 10% to 20% of its rate for over 6 s ([1810](1810-figures-of-0.4.0.md)). We suspected the single extra voter of [1661](1661-late-followers.md),
or the placement of the two nodes. Both guesses were wrong: with links of 5 MiB/s, four runs with three placements recovered after 2.5 to 3 s.

The cause was the detection. At 25 MiB/s a node is slow for the small probes only while it has a queue, and the queue moves between the two nodes. One round without it ended
the series of slow rounds, and one quick probe of 256 KiB excused the node for 2 s. In three runs the first mark came after 2 to 3 s, and the second 2.1 to 3.7 s later. Until then the remaining node
led its shards, and so set the pool's rate.

## Changes

| Step | Result |
|---|---|
| A suspect that was slow in the last round, or for which uploads wait, passes only with the largest probe. A short mark follows two slow rounds. | Both marked after 2.2 to 4.1 s. The reports of the placement poll came 1 s late, and a round with large probes took 0.9 s. |
| The probes' replies name the late nodes, and consecutive probes count instead of rounds. | After 0.8, 1.4, 1.6 and 2.7 s. The probes of the healthy nodes took up to 17 ms on this busy machine, so the factor of ten was not always reached. |
| A delayed node sends no probes. A slow leader, which finds all of its peers late, reports none. | Simulated: the worst of five placements took 2.5 s instead of 5.5, and the second worst 0.5 s instead of 3.5. Healthy suspects had got 1 MiB from slow probers, which held the round for 2 s. |
| No leadership goes to a node that was slow in the last round. | A new control leader had returned its own leadership to the slow node before its second round, in `OneSlowNodeTest`: a lag of 11.6 s. |
| Probes stop growing once one takes 20 ms and under twice the reference. | Without this and the two rows above, the additional probes took `EqualNodesKeepTheirRate` to 0.79 of the limit, under its threshold of 0.8. |
| A delaying node whose small probe takes 100 to 200 ms gets a second one in the same round. | If the other slow node led the control group, its successor started without evidence, and the second mark came 1.6 s after the first. The first 3 s then kept 0.39 of the rate; now over 0.5. |

The first two rows are 12 processes on four cores of a busy machine. In `TwoSlowNodesTest` all 36 pairs of 9 nodes, with replicas and with 4+2, keep over half of the rate in the first 3 s
and over 90% in the next. Five pairs each with slow disks and with slow processors were back at the healthy rate within a second.

## Why the early mark is short

Two probes are weak evidence, and a mark of 30 s leaves a large repair debt. So the early mark lasts 3 s, in which the usual rule can confirm it, and a node gets one in a minute at most.
It needs a leader's report too, so an idle pool and a mere stall cause none.

## With processes

`bench/slow_requests.py --seconds 3` on four cores of a busy machine, single runs. The cores limit the healthy rate.

| Two slow | GB/s: before; the first 3 s; the next 3 s | p99 lag of large files, ms |
|---|---|---|
| Links | 1.29; 1.21; 1.09 | 144; 165; 177 |
| Links | 1.29; 0.85; 0.90 | 181; 692; 221 |
| Links, with 4+2 | 0.92; 0.85; 1.06 | 218; 617; 193 |
| Disks | 1.08; 0.77; 1.17 | 158; 814; 163 |
| Processors | 1.31; 0.76; 1.22 | 136; 479; 367 |

The target is 85% of the share of ten healthy nodes, or 0.71 of the rate. The second run just missed it with 0.70. The first 3 s kept 0.58 to 0.94.
