# The depth of the disk's queue

## Problem

While a node failed at peak load, a bystander's fsync p99 was 18 to 22 ms, against a target of 10. A block trace showed
that this virtual disk works through its queue in order and reports completions only when the queue is empty. One
batch held 20 MB and took 12.5 ms, and a synced write needs two such trips. Each node could queue six groups of 8 MiB.
In production the journals have other disks, but reads and the Raft log still wait behind appends.

## Options

| Option | Verdict |
|---|---|
| I/O priorities | They order only what the device has not accepted yet. Not built. |
| Two streams of 2 MiB, with the next row's changes | p99 14.4 ms against 24.0, in one run. A fixed limit would starve tmpfs and network disks. |
| A longer wait before a bulk fsync journals its buffer, and one journal group at a time | 18.5 ms |
| Grow the depth while the node's throughput grows | Nodes that share a disk would take bandwidth from each other and all grow. Not built. |
| Grow it while a write takes little longer than the fastest seen | Chosen |

Only the data write holds a slot, and not its sync. Filesystems with no block device of their own, such as tmpfs,
btrfs and ZFS, have no limit.

## Measurements

`bench/peak_load_failure.py`, fsync p99 in ms. Other work shared the disk, at a load of about 100.

| Largest write, queue delay | Killed | Paused |
|---|---|---|
| No limit | 24.0 | 16.4, 14.0, 18.6, 16.3, 14.5 |
| 2 MiB, 1 ms | 11.1, 11.8, 9.5 | 10.0, 8.3 |
| 1 MiB, 0.5 ms | 7.4, 8.8, 9.0 | 8.0, 8.8, 8.7 |
| 1.5 MiB, 0.5 ms (chosen) | 8.5, 8.2, 7.5 | 8.1, 10.4, 8.3 |
| The same at f154f64, at a load of 90 to 190 | 10.7, 12.1, 10.3 | 10.3, 9.2, 9.6 |

The killed runs of rows 2 and 3 alternated, as did the paused runs of rows 3 and 4, and the first two of rows 1 and 2.
On an idle machine, no limit gave 10.4, 10.7 and 15.3; the limit was not measured there.

## Cost

A short queue batches less: flushes rose from about 700 to 1,100 per GB. On the idle machine, node CPU time for new
data went from 4.05, 4.63, 4.56 s/GB to 4.37, 4.90, 4.50 with 2 MiB writes, and throughput from 1.05, 0.84, 0.76 GB/s
to 1.03, 0.81, 0.89. 1 MiB writes cost about 7% more. In compensation, a second group now starts only with 4 MiB.

On the shared disk the old build wrote 0.62, 0.76, 0.82 GB/s against the new one's 0.67, 0.60, 0.67, and in longer
runs 0.39, 0.56, 0.55, 0.59 against 0.61, 0.45, 0.63, 0.56. A small loss is not excluded.

## What remains

With a paused node, the longest fsync takes about 1 s; the old build gave 0.25 to 0.88 s. The likely cause, not
confirmed, is that the writer reaches the backlog limit before the failover ends.
