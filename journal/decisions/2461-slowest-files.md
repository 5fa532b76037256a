# 2461: The slowest files, and relieving a congested leader

## Problem

With 800 mounts on 24 nodes, single files took 6 to 10 s to become visible, for an unknown reason ([1660](1660-one-leader-sets-the-pace.md)).

## Trace

A temporary build logged each call over 1.5 s with its attempts, and each record with a lag over 3 s. On quiet machines the longest lag was only 3.3 to 4.8 s ([2460](2460-full-size-before-and-after.md)).
So real-time processes took 0% to 65% of each machine's cores, a share that changed every 4 s. That gave 7.9 s, with 99% of the files under 4.6 s. The five slowest files had these waits, one after the other:

| Step | Seconds | Cause |
|---|---|---|
| An Offer waits for credits | 1.5 to 3.1 | The queue of all hosts gathers at the leader that is slowest at that moment. |
| The Upload finds the leader | 0.8 to 1.3 | That leader has meanwhile been marked, or has shed the shard. The upload took 5 to 8 attempts. |
| The Upload waits at the successor | 2.0 to 2.2 | It has no credit there. It was due at once, but so were all Offers of data older than 2 s, and those were due earlier. A new bulk connection took as long in two cases. |
| The reader's Lookup | Up to 0.7 after the commit | The metadata shard had changed its leader too. |

The pool had 2,418 changes of leader in that run. So a slow file is one that meets two congested leaders in turn, and most of the changes came from slow marks.

The logs of the quiet runs showed two faults of the balancer:

- **It shed leaderships after the load had ended.** The reported wait was the ratio of two sums that decay at the same rate, so it stayed near 700 ms for 5 s with an empty queue. One node gave up its last 22 leaderships so.
- **It ran out of targets.** They could lead 35 shards instead of 32. The fifth congested node of a run then shed one or two in each round, and held 1,700 waiting Offers for 6 s while all others had none.

## Changes and their gains

Simulated: 12 nodes with 24 chunk shards each, and 40 saturating hosts for 14 s. Cells are the share of what equal nodes can store, for three choices of two nodes that run at 65%. About 0.87 is possible.

| Version | Two nodes at 65% | Equal nodes |
|---|---|---|
| Before | 0.81, 0.83, 0.70 | 0.93 |
| The wait is at most the time since the queue was empty | 0.81, 0.83, 0.76 | |
| And a target may lead a quarter more; an upload without credits comes first | 0.82, 0.84, 0.80 | |
| And a quarter moves in each round, several to one target | 0.83, 0.84, 0.84 | 0.93; with 8 shards for each node 0.87 instead of 0.91 |
| **Kept: the same, but a target may lead a fifth more, or one more** | **0.82, 0.85, 0.84** | 0.92; with 8 shards 0.91 |

The order of an upload without credits, alone, shortened the longest lag of three runs with moving slowness from 11.8, 7.0 and 8.9 s to 11.6, 6.9 and 8.3 s.

## What failed

| Attempt | Result |
|---|---|
| Data is overdue after 1, 0.5, 0.3 or 0.1 s instead of 2 | The longest lags of three runs were 6.0 to 9.8, 7.7 to 12.3, 6.5 to 8.5 and 7.0 to 11.4 s, against 6.9 to 11.6. No trend; the wait is the queue of a slow node, in any order. |
| Shedding after one poll, to targets that lack chunks, and returning three at a time | 0.83, with 70% more changes of leader. Nodes shed whose only fault was a slow follower. |
| Targets need only 2.5 s without congestion | No change |
| Balancing at the default of two shards for each node | 0.70 instead of 0.64 with unequal nodes, but 0.83 instead of 0.92 with equal ones. It stays off. |
| Any of these, when each node's rate changes every 4 s | About 0.5 before and after. The balancer needs 2 s, and marks outlast the slowness that they were for. |

## What stands in the way

With all queues full, the quiet machines received 280 MB/s each, against 345 on the bare path. So 1.23 times the limit is the best that balancing can give there.
A node with 35% steal time stored 1,150 uploads a second with 290 in flight, and its tunnel process used all of its remaining core. A larger window cannot help such a node.
