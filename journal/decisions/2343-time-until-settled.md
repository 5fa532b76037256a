# 2343: The time until a pool has settled

## Problem

With 800 mounts on 24 machines, `gc --wait` took up to 99 s after a job of 27 s ([1660](1660-one-leader-sets-the-pace.md)). The target for the job and `gc --wait` together is twice the hardware's limit.

Per-second samples of two such runs of 4814538e showed where the time went. GC epochs were a wrong guess: `gc --wait` of the settled pool took 1 s.

1. **The idle pool repaired one batch at a time.** A bypassed or marked node took all repair credits for each batch. Hundreds of batches had queued with that size during the load, and stayed serial after it.
   One unmarked node repaired at 30 to 75 MB/s for nine seconds, and then at 300.
2. **That node wrote over twice what it received.** It answered up to 1,900 confirmations of copies a second, and each that confirmed a new copy flushed its key-value store.
3. **Extra voters rewrote their live copies** to free the substitutes among them: up to 3.5 GB on a node ([2342](../bugs/2342-dropped-copies-among-live-ones.md)).

The simulator showed two more. A repair that waited 100 ms behind the node's own link asked a second peer, with a budget for each shard instead of each node. And the shards merged their small indexes in turn, with two syncs each.

## Changes

`SettleTimeTest` simulates 6 nodes with 96 chunk shards, links of 100 MiB/s, a round trip of 2.5 ms and syncs of 6 ms. The link of the repairing node allows 2.2 to 2.4 s.
Each row switches off one change, with one seed. The debt differs by up to 10% between the rows.

| Program | A marked node has recovered, s | A rack has returned, s |
|---|---|---|
| **All changes** | **3.2** | **3.4** |
| Without the window of repairs, which replaces the serial batches of a fast link | 5.2 | 3.5 |
| With second requests for queued replies | 5.1 | 4.6 |
| Without separate containers for surplus copies | 4.3 | 4.7 |
| With the indexes merged in turn | 4.3 | 4.2 |
| Without the small first page and the longer retry interval of confirmations | 2.9 | 3.4 |
| Without the shared flushes | 2.8 | 3.4 |
| Without the second scan for surplus copies | 2.8 | 3.4 |
| None | 8.1 | 8.4 |

The simulator has no cost for a flush or a request, so it shows only what the last three changes cost. With real processes on four cores of a busy machine, the small page and the shared flushes together
lowered the nodes' CPU time from 15.9 and 16.6 s to 12.8 and 13.4 s, and raised the time from 6.1 to 6.2 and 6.5 s. They stay, because the slowest machines of a large pool lack CPU time.
The second scan serves a holder whose queue never empties. After 20 s of such a simulated load, the pool had 155 copies fewer than three for each of 9,900 chunks, and 138 more without it; that is within the spread of the other rows.

The window's target latency is relative to that of a batch without a queue. A fixed target was rejected on paper, since the random reads of a hard disk alone exceed it.
An unmarked node that is still bypassed keeps repairing one batch at a time for a quarter of the time, so writers keep their share.

## Results

`bench/settle_time.py --directory /dev/shm --nodes 12 --size 768MiB --rate 400MiB` on an idle machine with 32 cores, three alternating runs. One link needs 1.9 s for a node's share.

| | 4814538e | With these changes and [2340](../bugs/2340-unbounded-log-of-a-follower.md) |
|---|---|---|
| A slow link has recovered: `gc --wait`, s | 3.27, 3.46, 3.74 | 2.43, 2.49, 2.39 |
| Container bytes for each distinct byte afterwards | 3.24 to 3.27 | 3.02 |
| A rack has returned: `gc --wait`, s | 5.73, 6.12, 6.14 | 2.97, 3.05, 3.05 |
| The nodes' CPU time meanwhile, s | 69 to 71 | 41 to 42 |
| `write-0` of `main_job.py`, GB/s | 0.94, 1.91, 2.15 | 2.04, 2.08, 2.14 |
| `frames`: median lag, ms | 14.3, 16.7, 13.9 | 15.8, 15.8, 14.7 |

On 24 machines, with a limit of 14.3 s, the job took 19.0 s and the pool had settled after 24.8 s, against 19.2 and 99.8 s for 4814538e. These are single runs, and the new program also has the bound on a node's debt and the new slow marks.

## What stands in the way

- Where machines lost up to 65% of their CPU time, `gc --wait` still took 13 s. Its two epochs precede the urgent repairs, and the slowest node's repairs took 5 s.
- Every new version of the shard map makes all nodes settle again, also if only a slow mark has changed. In that run the repetitions took about 4 s.
- All three holders read each copy before an extra voter drops its own. That is a safety rule, and stays.
