# 2040: Scale on separate machines

## Questions

The runs on 32 cores ([1810](1810-figures-of-0.4.0.md)) leave four questions open, because there all nodes share the same cores, memory bus and disk.

| Question | Why one machine cannot answer it | Smallest set of machines |
|---|---|---|
| Does the committed rate of a node stay within 90% from 12 to 48 nodes, with replicas and with 4+2? How does it compare with 0.3.0 and MooseFS at 12? | More nodes add no hardware. | 48 nodes and 32 host machines with 4 vCPUs. They also form four pools of 12, so both sizes use the same machines. |
| Do two slow nodes, or a lost rack, keep their targets? | The cores of a slow or dead node go to the others, and the links are simulated. | The same four pools, each as one repetition |
| Does each of 300 hosts replay a full journal of the default size within 10 s, or 1.2 times what the links need? | The journals take 283 GB. | The same machines: 24 nodes, 50 with six mounts each, and bystanders |
| Does a pool pass a billion chunks with one saturated node and no operator? | It takes about 1 TB of disk. | 80 machines with 2 vCPUs and 32 GiB of disk |

[Scale](../../docs/reference/scale.md#on-separate-machines) has the results. All four answers miss a target. No read returned a wrong byte, and no file was lost, in the runs that were verified.
[2041](2041-unbounded-repair-queues.md) is the fourth answer.

## Method

Each run had a new pool and a fixed slot of time. A script on each machine started its node or mounts, and `mount_benchmark` with a common `--start-time`. Duplicates were segments of 8 MiB from a library of 64 MiB.
The rate is all bytes over the time until the last file is visible on another mount. That mount is on the same machine.

The alternating write runs had d6ff7599. The fault runs, the storms, the runs with limited links, and the last run of new data at each size had a build of about 6e04d31e, with the fix for two slow links ([1920](1920-two-slow-links.md)).
No run had the later handover of leases in a leadership transfer.
The 80 machines of the fourth question ran during the first group and half of the fault runs. Steal time was no lower after they had ended.

MooseFS had one master on the first node's machine, goal 3, and `chattr +S` with a synced changelog for the durable rows. Each of 48 sampled files had three copies.

## Writes

In each round the four pools ran four different systems at once, and runs with 48 nodes lay between the rounds. Cells are GB/s in the order of the rounds.

| | New data | While all streams write | 80% duplicates |
|---|---|---|---|
| Replicas | 0.50, 0.48, 0.47, 0.66 | 0.57, 0.52, 0.51, 0.72 | 2.56, 2.50, 1.05, 2.01 |
| 4+2 | 0.51, 0.72, 0.54, 0.54 | 0.54, 0.77, 0.57, 0.59 | 2.96, 2.51, 2.84, 2.03 |
| 0.3.0 | 0.47, 0.61, 0.28, 0.39 | 0.54, 0.67, 0.30, 0.42 | 2.10, 3.43, 1.54, 2.17 |
| MooseFS, synced | 0.27, 0.37, 0.24, 0.28 | 0.46, 0.53, 0.41, 0.43 | 0.27, 0.32, 0.22, 0.32, from only 5 to 7 of the 8 host machines |
| MooseFS, not durable, in one round | 0.68, 0.62, 0.60, 0.48 | 0.76, 0.73, 0.72, 0.67 | |
| The later build in all four pools: replicas | 0.61, 0.65, 0.26, 0.46 | | |
| The same with 4+2 | 0.61, 0.63, 0.37, 0.45 | | |

- The middle column spreads each file's bytes over its write, and counts seconds 2 to 12. **The first column flatters hivefs**, because single MooseFS files took up to 17 s.
- Three times MooseFS would be 0.87 GB/s, above the bare path's 0.80. These machines cannot show that target.
- MooseFS's chunk servers used 29 CPU seconds for each GB, and the replicated nodes 8.5 to 10.3.
- When the replicated runs ended, 0.03% to 9% of the chunks still lacked a copy on a holder. 0.3.0 and MooseFS reported no such debt.
- At 80% duplicates, MooseFS's runs and two of 4+2 on 48 nodes outlasted their slots on some host machines, whose bytes are neither counted nor verified. The second of those had 9.8 GB/s from 21 of 32 machines.
- The first two runs of the bare path on 48 nodes, for each code, also outlasted their slots, and are discarded. The third had a longer one.

### Why 48 nodes are slower for each node

The bare path scales, because a sender has an independent stream to each node. A host of hivefs accepts only about half a second of its own commits ahead, and each batch needs nearly all leaders.
So a stalled node stops every host within that time, and a pool of 48 nearly always has one: in one run 8 nodes had 45% or more of their time stolen, 2 were marked, and the nodes were 43% idle.

The test of that explanation was to make the nodes equal, with links of 300 Mbit/s. Four pools of 12 then committed 0.50 and 0.48 GB/s with replicas, of a possible 0.60, and 0.57 twice with 4+2, of 0.80.
The ratio for 48 nodes rose from about 0.6 to between 0.78 and 1.04. So unequal nodes explain most of the loss, but not all.

The first guess was the cost of smaller batches: node CPU time was 12.5 to 20 s/GB with 48 nodes. But a pool of 12 that was as slow for each node also used 16, so that may be an effect of the low rate.

## Faults

| Rate without the first 6 s, over that before | Replicas | 4+2 |
|---|---|---|
| No fault | 1.10, 0.94 | 0.95, 0.78 |
| Two slow disks | 1.10, 0.57, 0.56, 0.56 | 0.84, 0.71, 0.70, 0.53 |

Both slow links were marked at the end of all eight runs, but the rate was a fifth to a half for their first 2 to 4 s. In three of the four coded runs with slow disks, one or both had no mark at the end.
Nodes with much steal time compete for the marks, of which there are four, and one log shows the two slow disks taking a mark from each other.
**With replicas both disks were marked, and three runs still lost 44%. The cause is not known.**

The longest calls come from a further thread on each host machine, which timed each `open`, `read`, `write`, `fsync` and `close` of 1 MiB files in the last eight of the 16 runs without a rack.
The call of 3.1 s was a `write`. Whole files of 4 MiB took up to 5.5 s, against 1.6 to 2.7 without a fault.

## Replay

The bare path stored 2.04 GB/s with three copies, and 2.08 as 4+2, from the same 56 machines just before each storm. The replays stored 0.79 and 0.91 GB/s, which is about what plain writes would reach on 24 such nodes.
So the miss is that of the write path, and no cost of replay is visible. Each host machine also had to read 4.8 GB of journals, which the limit ignores. The storms had 237 and 160 changes of leader, where 0.1.0 had none.
Every replayed byte was verified. `fsck --deep` ran only in the coded pool, and was clean.
