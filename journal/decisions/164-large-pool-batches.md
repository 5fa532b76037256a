# Duplicates on 24 nodes

## Problem

6 nodes with 4 vCPUs committed 23.7 GB/s of duplicates, but 24 nodes with 8 vCPUs only 46 to 56 GB/s. The hosts
were half idle, no node thread was more than 50% busy, and a fourth mount per machine added nothing.

A batch of 8 MiB has 128 chunks. Over 48 shards that is an Offer for every 2.9 chunks, and each node sent 50,000
to 60,000 packets a second, for which the network's tunnels used more CPU time than the node. A batch also waits
for the slowest of 24 nodes, about 220 ms, which is more than the 200 ms of commits that the backlog limit allowed.

## Change

With 24 or more chunk shards, batches are 16 MiB and the pipeline holds four of them. The backlog limit counts 400 ms
of commits, under the same cap as before. Small pools keep 8 MiB, because fsync journals what is unconfirmed.

24 nodes and 8 mounts on one machine at a load of 100 to 150, alternating. Node CPU seconds per GB:

| Duplicates | Before | After |
|---|---|---|
| 100% | 0.91, 0.84, 0.77 | 0.68, 0.67, 0.69 |
| 80% | 3.02, 2.68, 2.74 | 2.63, 2.55, 2.77 |

Not built: one Offer for all shards that a node leads. It would make the cost depend on the number of nodes instead
of shards, which matters for a pool created with many spare shards.

The next run on 24 separate nodes gave 153 and 155 GB/s. That is not this change's gain alone: it had other machines,
from which the five with the most steal time were not made nodes, and other improvements of the host and the hive.
