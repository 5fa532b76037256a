# One slow node

## Problem

Every batch needs nearly every leader, and leaders paced uploads to their slowest follower
([166](166-lagging-replicas.md)). So one slow node of 12 cut the pool's rate to a sixth or less. With a link of
1 MiB/s, synced files took up to 89 s to appear, and health was `ok`.

## Detection

| Option | Verdict |
|---|---|
| Queue lengths or replication lag | Rejected: they are long at a node that is only 5% slower ([163](163-storm-bystanders.md)), and tie the detection to the write path. |
| The control leader probes every node | Rejected: if it is the slow one, all look alike. |
| Peers probe with 1 MiB all the time | Rejected on paper: 6 MiB/s of synced writes on each idle node. |
| Three peers probe with 16 KiB; outliers and the median node then get up to 1 MiB | Built. The lowest of the three latencies counts. |

Probes cannot see the stalls of the node that starts them, so each node also measures its own timer. Marks are a field
of the shard map, which already reaches every process.

## What failed on the way

- **Probes on the bulk connection.** Among three nodes every prober is also a leader, so probes waited behind appends.
  Healthy nodes measured 130 to 450 ms, and hid the slow one. On the control connection they measure 20 ms.
- **A late reply counted as an outage.** The slowest nodes were then marked after 15 to 27 s. Now only a node that
  sends no bytes at all is down.
- **Stalls compared within one round.** When all nodes stalled at random, one was marked. Counts per minute are compared.
- **Sending bytes to the slow node whenever commits lagged by 500 ms.** They do in any saturated pool, so its log
  starved. The criterion is now that the other voters make no progress for 2 s.
- **Committing the mark in the placement round**, which first waits for the slow node's report, cost 2 s.
- **A second fault.** A leader with a hung disk transferred to the slow node, and as the reference of the comparison it
  also ended that node's mark. Transfers now prefer other nodes, and the reference is the lower median. Such a leader
  still needs about 15 s to give up a chunk shard.
- The simulated link passed one write per turn, however small, which starved control connections as TCP does not.
  Waiting writes now share a packet.

## Results on separate machines

12 nodes and 8 host machines with 4 vCPUs each, 24 mounts, 16 s of new data in files of 16 MiB, and 1,000 to 2,000
killed jobs in each run. Traffic passes through tunnels, and processors differ by up to 2x. Another mount verified all
data, and `fsck --deep` was clean. Old and new runs were interleaved. The new build preceded the fourth to sixth
corrections above.

| Fault | Before: GB/s | Longest lag, s | After: GB/s | Longest lag, s |
|---|---|---|---|---|
| One link at 200 Mbit/s | 0.090, 0.091, 0.100 | 3.3, 3.4, 2.8 | 0.545, 0.523, 0.390 | 1.4, 2.4, 1.8 |
| One disk at 10 MiB/s | 0.062, 0.055, 0.056 | 10.8, 4.8, 5.3 | 0.528, 0.373, 0.702 | 1.1, 1.5, 1.4 |

The cause of the spread is not known. Only the slow node was ever marked. Single runs, with all corrections but the sixth:

| Fault | GB/s | Longest lag, s |
|---|---|---|
| None; 0.592 and 1.4 before | 0.582 | 1.4 |
| The link slows at full load; 24 s of writes | 0.577 | 2.3 |
| The same with the control leader's disk | 0.576 | 4.1 |

Both marks came under 3 s after the fault. The parts of the change were not measured separately. On one busy machine, with
three nodes and a link of 1 MiB/s, the longest lag was 3.5 s.

## A link of 80 KiB/s

The simulated lag was 16 s. Control messages took seconds, so the request to transfer arrived late, and a control leader
on that link did not mark itself in time.

| Option | Verdict |
|---|---|
| Probes of 4 KiB | Fixed only the late transfer. |
| Followers replace a marked leader | Rejected on paper: a slow control leader needs two slow round trips to commit its own mark. |
| The control leader resigns once it finds itself slow | Rejected on paper: that took 6 s, and its successor needs 3.5 s more. |
| Heartbeats echo the last received sequence, and followers replace a leader whose round trip is long | Built. New leaders came 1.7 s after the fault, and the mark after 3.2 s, or 5.2 s for the control leader. |

That alone left a lag of 13.3 s. A host's probe of a metadata shard waited on the former leader for over 1 s, so the shard
counted as unavailable, and flow control ended ([209](209-partial-outages.md)).

Three more faults then showed:

- The new control leader gave the leaderships back to their preferred node before it had marked it: lags of 11 and 14 s
  at 2 of 7 fault times. No transfer now goes to a congested node, and 9 of 9 stay under 10 s.
- `status` reported the node as down, because its one call failed. It now repeats the call to a marked node.
- The probes that renewed a mark took 40% of a link of 800 KiB/s from the repairs. The small probe now suffices there.

On one busy machine, before these three corrections, a single run with three nodes had a longest lag of 6.7 s.

## The length of marks

At first two stalls of 300 ms in a minute started a mark, one more renewed it, and any recurrence within an hour doubled
it. So a few unrelated pauses could degrade the pool, and delay a rolling restart, for up to 8 minutes. The doubling is
only for a node that is slow under load, which shows right after its mark. Stalls no longer double a mark, and count only
if they are at most 10 s apart.

## Costs and open faults

- Chunks that are written during a mark have one copy fewer until the node repairs them. It repairs one batch at a time
  until the mark ends, also after it has recovered: the final `gc --wait` took 25 to 39 s instead of 4.
- An idle node writes 96 KiB/s of probes to each disk.
- A slow processor was tested only as stalls.
