# Merging uploads into fewer entries

## Problem

Uploads shared an entry only while four others were uncommitted, which never happens with hundreds of shards. Each chunk had its own entry on five
voters, and new data cost 16.4 node CPU s/GB with 768 shards against 8.1 with 6.

## Design

The plan was one entry per 20 ms, and at once on an idle shard. At 1.3 GB/s one of 768 shards gets 23 chunks a second, so on paper that merges 10% of them. Instead:

- **The host states how long an upload may wait**, since only it knows whether anyone does. A batch under 1 MiB may not wait, nor any batch for 2 s
  after an application has waited for a commit. Otherwise the limit grows with the batch and with its lowest file offset, to 128 ms.
- **All shards of a node propose at one tick.** Even entries with one chunk then share socket writes and syncs. Nodes have different phases.
  A common phase would look better on one machine, but would load it in bursts.
- A node that only one host uses defers nothing. At most half of its upload window waits, and the wait does not count as latency (1303).
- A host returns its own window as chunks are stored, not when the last node of a batch has ticked. It also shortens the wait as its rate grows, so
  that the wait cannot occupy more than about half of that window.

**A wrong first version** counted every wait for a commit, and merged nothing: a reader on another host recalls the file, and the benchmark has one for
each file. Such a reader does not slow the writer, so recalls no longer count.

## Measurements

The limit of the wait, with 96 shards on four cores of a busy machine, one run each:

| Limit | Bulk Raft messages per GB | Node CPU s/GB |
|---|---|---|
| 0 | 28,000 | 8.5 |
| 64 ms | 15,700 | 6.3 |
| 256 ms | 8,700 | 5.5 |

`bench/node_cost.py` on an idle machine with 32 EPYC cores, three runs. The middle column has the deferred commit notices and shared container writes of
the same release.

| | f91fa960 | Without merging | With merging |
|---|---|---|---|
| 3 nodes, node CPU s/GB | 17.1 (first use of the machine's memory), 8.07, 7.80 | | 7.85, 7.71, 7.42 |
| 96 shards | 12.9, 12.0, 11.6 | 10.5, 10.0, 10.1 | 9.71, 9.29, 8.90 |
| 768 shards | 17.7, 16.4, 16.1 | 13.3, 12.9, 12.6 | 12.4, 11.9, 11.5 |
| Bulk Raft messages per GB: 96; 768 | 20,800; 62,800 | 10,900; 31,500 | 3,000; 18,500 |
| Host CPU s/GB: 96; 768 | 3.11; 3.37 | 3.26; 3.57 | 3.54; 3.81 |
| GB/s: 96; 768 | 1.59; 1.29 | 1.71; 1.45 | 1.52; 1.29 |
| Visibility p99 of 64 MiB files, ms: 96; 768 | 103; 166 | 84; 141 | 145; 217 |

Merging saves the nodes 8%. **It costs** the hosts 0.25 s/GB, and large files 60 to 80 ms of visibility. The rate of these runs fell by 11%; they last 1.5 s, so the last
file's wait explains about half of that.

## Small files

The version measured above looked only at the batch's size, and many small files fill a batch too. So the limit now also depends on the file offset.
Median visibility in ms, with four writers on 6 nodes with 96 shards, on four cores of a busy machine. Each line has its own alternating runs:

| | 256 KiB files: without merging; with | 8 MiB frames: without; with |
|---|---|---|
| By batch size | 35, 35, 26, 30; 37, 53, 31, 43 | 107, 98, 87, 86; 151, 138, 143, 152 |
| And by file offset | 36, 35, 27; 35, 31, 24 | 111, 88, 75; 80, 87, 62 |

That gives up part of the gain for 64 MiB files, whose first batch no longer waits. With 96 shards on those cores, node CPU s/GB were 7.0 without merging, 5.3 by batch size,
and 5.8 and 5.9 now. A lone writer's median was 18, 7, 13 ms without merging and 15, 16, 11 with it, at a rate 4 to 7% lower. It does wait during the first second after other hosts stop.

## The miss

The targets were 0.75, 0.6 and 0.5 of f91fa960, and the ratios are 0.96, 0.77 and 0.73. Three nodes, whose entries are large, cost 7.7, so merging cannot reach the
targets of 7.2 and 8.2 by itself; see 1300 for that base. With 768 shards, four mounts give an entry only two or three chunks. At 28 GB/s of new data a shard
would reach 1 MiB in 29 ms, like the 96-shard row. That is extrapolated.
