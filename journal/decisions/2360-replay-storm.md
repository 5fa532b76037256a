# 2360: The replay storm

## Problem

300 hosts should replay full journals within 10 s, or 1.2 times the limit, while other hosts' p99 stays within three times. [2040](2040-scale-on-separate-machines.md) had 2.6 times the limit, and up to 12 times the p99.
Those times omitted the journal's scan, and the bystanders' figures included the waits of 32 Python threads for each other. The benchmark now times each mount from the start of its process, and runs each bystander as a process.

## Where the time goes

4814538e on separate machines: 24 nodes with 8 vCPUs, and 300 mounts on 30 machines. The pool lacked 22 of 241 GB, for which the bare path needs 8.0 s. The storm took 13.2 s. Rates are medians of machines.

| Seconds | Phase | Nodes | Host machines |
|---|---|---|---|
| About 2 | Start and scan | Idle | Read 2 to 4 GB/s for ten mounts |
| About 1.5 | Lookups of duplicates | 48,000 Offers a second; disks at 90 to 190 MB/s | 35% to 47% idle |
| About 8 | Uploads | Disks at 330 MB/s, which is the bare path's rate; 52% idle | 67% idle |
| About 1 | The slowest nodes finish | | |

## Changes

Simulated figures have 6 nodes with limited links and a round trip of 3 ms.

| Change | Its own gain |
|---|---|
| **Nodes schedule replays.** While other hosts are active, replays get a small floor, and beyond it the rate that serves the waiting bytes by the hosts' deadline. | Simulated, 100 hosts with 4 MiB: a bystander's commit p99 is 56 ms instead of 507, against 74 before the storm. The storm takes 7.0 s instead of 3.8. One that cannot end in time takes 10.2 s instead of 10.1. |
| **The hosts' random delay ([167](167-replay-spreading.md)) is deleted.** It left the nodes idle at first, and then let single hosts fill their queues. | Simulated, beside the schedule: a p99 of 62 ms instead of 320. A storm in an idle pool, whose links need 2 s, takes 2.3 s instead of 5.0. |
| **In a storm each host starts at a random chunk,** so that uploads overlap the lookups. Its first records may then commit only near the end. | Simulated, 89% duplicates: 0.78 s instead of 1.06, and 2.56 instead of 2.76 with slower links. |
| Another host may get 1 MiB ahead of its share. Its second upload could wait for one request of each of 300 hosts. | Shown only by a unit test. A simulated storm of 32 hosts did not change. |
| The scan keeps four reads in flight. | `journal inspect` of 767 MiB on the disk of a busy machine, alternating: 0.63, 0.61, 0.66, 0.74, 0.86 s against 0.87, 1.11, 0.88, 1.08, 1.10. |
| An upload under 68 KiB uses an idle control connection while the bulk one opens. | It saves that handshake in a unit test, and was not measured in a storm. |

## Results

`replay_storm.py --separate-cores --hosts 200 --bystanders 100` on an otherwise idle machine with 32 cores, alternating. The new program also has the other changes of that day, which shortened the lag before the storm.

| | 4814538e | New |
|---|---|---|
| Visibility p99 before and during, ms | 20 to 176, 21 to 124, 21 to 52 | 13 to 46, 16 to 48, 15 to **70** |
| Its ratio | 8.7, 6.1, 2.5 | **3.5, 3.04, 4.7** |
| Read p99, ms | 4.3 to 23, 4.3 to 26, 3.6 to 8.2 | 2.8 to 6.6, 4.0 to 6.1, 2.9 to 7.6 |
| Its ratio | 5.5, 6.0, 2.3 | 2.4, 1.6, 2.6 |
| Longest replay, s | 5.9, 6.5, 6.1 | 6.1, 6.2, 5.9 |

The third pair had a tenth of the steal time of the others, and there the old program's visibility was better. So reads now meet the target in each run, and visibility misses it.

**With full journals on separate machines there is no measured gain.** One run each took 21.3 s with the old program and 21.6 s with the new; bystanders' visibility p99 went from 110 to 991 ms, and from 205 to 1,184.
Single nodes had 50% steal time throughout, the mean was 11% and 14%, and the runs had 764 and 708 changes of leader.

## Failed attempts

| Attempt | Result |
|---|---|
| Grant the waiting requests of one shard together, and hold their uploads for one log entry | Node CPU seconds for 1.4 GB on a busy machine: 14.9 without and 15.0 with it; then 10.3 without, 9.3 with a wait of 50 ms, and 13.3 with 300 ms. The hosts' CPU time varied alike. Removed. |
| A small fixed window until the waiting bytes need all the remaining time | Simulated: the end of the storm filled the queues, for a p99 of 591 ms, and it took 8.0 s instead of 5.3. |
| Replays pay single credits while no other host is active | A reader that arrived later waited 9.1 s instead of 3.9 for one replay. |
| Waits for the schedule do not count as congestion | Nodes alternate between the schedule and their window, so equal nodes looked unequal and shed leaderships: 10.2 s instead of 8.9. |
| Every upload under 68 KiB uses the control connection during the handshake | A writer's first batch took that path, and its lag beside a slow node rose to 7.3 s, over a test's limit of 7. |

## What stands in the way

- **The slowest node.** Uploads run at the bare path's rate on quiet machines, and at the pace of the nodes with the most steal time on others.
- **The scan** precedes the first upload, and the limit does not count it. It alone is a quarter of that limit.
- **A storm with no time to spare keeps the window full.** A bystander's entry follows the replays' entries in its shard's log, so it cannot overtake them between the nodes. Simulated, its p99 is then ten times as long or more.
  A smaller window costs the storm its rate ([163](163-storm-bystanders.md)).
- **Handshakes** took 24% of the CPU samples in a storm of 48 small journals on 24 nodes. They are unchanged.

The pipeline is deep enough: simulated with 768 shards, one host replays 500 MiB in 0.44 s, for which the nodes' links need 0.33. With syncs of 10 ms it takes 0.70 s.
