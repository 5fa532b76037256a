# Reads that do not saturate the mount's main loop

## Problem

With 4+2, hot reads reached 0.7 of the rate of replicas, and [1642](1642-saturated-and-slow-members.md) blamed the number of requests. A profile by thread showed a second
cause. A reply was verified on a worker only above 256 KiB, and with many shards or fragments no reply is that large. So the main loop of a mount hashed, and
joined, nearly every byte that it read. That was 45% of the loop's time, with replicas too.

## Changes

1. **The jobs of one turn of the loop share a worker** (`WorkBatcher`, which the compression of uploads now uses too). A lone small read still runs on the loop.
2. **A coded read first asks each node once.** After the first change, the requests for single shards and members were most of the loop's remaining 1.1 s/GB.

[1300](1300-request-groups.md) rejected one request for each node, because retries, hedges and errors would need a second path. This round has none of its own: it returns only chunks that match their hash,
and the existing rounds get all others. The node answers after 50 ms with what it has, which bounds its memory. A late round repeats reads, so it pauses the rounds until the latency is low again.

## Measurements

An idle machine with 32 EPYC cores, three alternating runs of `bench/erasure_coding.py --mebibytes 768` and `bench/node_cost.py`. The first column is 91dbca41. The others are one build with
temporary switches, whose processors waited more for the hypervisor: 2 to 9 s in a run, against 1.

| | Before | Change 1 | Both |
|---|---|---|---|
| Hot reads, replicas, GB/s | 2.62, 2.56, 2.43 | 2.59, 2.77, 2.80 | The same code |
| Hot reads, 4+2 | 1.71, 1.74, 1.90 | 1.93, 2.17, 2.29 | 2.55, 2.62, 2.85 |
| Their host CPU s/GB | 2.46, 2.43, 2.29 | 3.09, 2.75, 2.70 | 2.45, 2.42, 2.31 |
| Their node CPU s/GB | 1.19, 1.20, 1.10 | 1.26, 1.13, 1.17 | 1.27, 1.28, 1.18 |
| Cold reads, replicas, GB/s | 2.10, 2.11, 1.91 | 1.95, 2.09, 2.20 | The same code |
| Cold reads, 4+2 | 1.40, 1.37, 1.50 | 1.43, 1.54, 1.79 | 1.89, 1.99, 1.55 |
| Without two nodes, 4+2 | 0.95, 0.99, 0.95 | 1.03, 1.05, 1.07 | 1.09, 1.03, 1.19 |
| Their host CPU s/GB | 2.70, 2.74, 2.70 | 3.30, 3.10, 3.05 | 3.29, 3.47, 3.10 |
| Cold reads, replicas, 768 shards, GB/s | 3.65, 3.37, 3.54 | 4.02, 4.12, 4.32 | 4.59, 4.67, 4.61 |
| Their host CPU s/GB | 2.20, 2.21, 2.20 | 2.52, 2.50, 2.43 | 2.17, 2.19, 2.23 |
| Their node CPU s/GB | 1.98, 2.10, 1.82 | 2.12, 2.11, 1.93 | 2.06, 2.08, 2.27 |

Coded hot reads reach 0.95 of replicas, against a target of 1, and cold reads 0.90, against 0.75. **The first change costs** a mount about 13% more CPU time for each GB that it reads. The nodes gain nothing from the second:
they still run one handler for each shard.

## Not yet enabled for replicas

The last three cells show the round in a replicated pool, where it asks the shard's first holder. It is the better design there: 12% more rate for 12% less host CPU time. It is
enabled only for coded pools, because the simulator's replicated pools have too few shards to select it, and so it has had no fault test beyond a paused node, a slow disk and a slow link.
