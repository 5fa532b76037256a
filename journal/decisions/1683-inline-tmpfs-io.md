# Small tmpfs transfers on the loop, and what remains of the nodes' cost

## Problem

With 768 shards a read or an append holds a few chunks. On tmpfs, io_uring gives each read to a kernel thread, and each append went to a disk
thread. A direct read of a block device needs no such thread. So the rows on tmpfs included wakeups that cost more than their copies.

## Variants

24 nodes with 768 shards on an idle 32-core Zen 3 machine, with temporary switches. Node CPU s/GB.

| Variant | New data | GB/s | Cold reads |
|---|---|---|---|
| None | 10.49, 10.00, 10.23 | 1.51, 1.56, 1.49 | 2.65, 2.58, 2.57 |
| All reads, container writes and log writes on the loop | 9.38, 9.11, 8.98 | 1.57, 1.51, 1.50 | 1.85, 1.82, 1.73 |
| Only the log writes | 10.05 | 1.46 | 2.68 |
| A loop wakes at most once in 1 ms | 10.09, 10.24, 9.89 | 1.45, 1.46, 1.43 | 2.77, 2.53, 2.58 |
| Once in 3 ms | 9.17 | 1.39 | 2.32 |
| Every upload may wait 128 ms for others | 9.66, 9.37, 9.35 | 1.30, 1.41, 1.43 | 2.61, 2.56, 2.61 |

The last three trade latency and rate for at most a tenth, and were rejected.

## Decision

Reads and synced appends of up to 1 MiB run on the calling loop if the file is on tmpfs. Larger ones keep their threads, because with three nodes inline
writes lowered the rate by a third ([1681](1681-three-node-cost.md)). **A pool on real disks gains nothing from this.**

## Result

`bench/node_cost.py` and `write-0` with 3 GiB for each stream, before and after this change alone, in three alternating runs. Other tenants delayed the machine's
processors in all of them, most in the first run before the change. The ratios are to the medians of 0.3.0 in journal 1510, and include 1680 and 1682.

| Node CPU s/GB | Before | After | Ratio | Target |
|---|---|---|---|---|
| Cold reads, 3 nodes | 1.75, 1.82, 1.74 | 1.57, 1.59, 1.57 | 0.76 | |
| 96 shards | 2.37, 2.35, 2.41 | 1.73, 1.89, 1.87 | 0.72 | 0.75: met |
| 768 shards | 2.81, 2.69, 2.64 | 2.09, 2.16, 2.30 | 0.75 | 0.7: **missed** |
| New data, 3 nodes | 7.08, 6.94, 6.71 | 7.14, 7.09, 6.93 | 0.88 | 0.75: **missed** |
| 96 shards | 9.13, 8.68, 8.82 | 8.24, 8.86, 8.64 | 0.71 | 0.6: **missed** |
| 768 shards | 11.07, 10.92, 10.39 | 9.94, 10.27, 10.69 | 0.62 | 0.5: **missed** |
| Duplicates, 96 shards | 0.74, 0.71, 0.70 | 0.72, 0.77, 0.68 | 0.96 | 0.6: **missed** |
| 768 shards | 0.94, 0.95, 0.90 | 0.88, 0.95, 0.97 | 0.93 | 0.5: **missed** |
| `write-0`, GB/s | 1.87, 2.30, 2.34 | 2.31, 2.07, 2.30 | 1.12 | 1.5: **missed** |

Only the reads' gain is outside the noise.

## What stands in the way

Profiles of new data on that machine before this change, in s/GB. Some stacks were incomplete, and count as other kernel or user time.

| | 3 nodes | 768 shards |
|---|---|---|
| tmpfs | 1.50 | 1.43 |
| Sending and receiving | 1.72 | 2.42 |
| Wakeups, sleeps and `epoll_wait` | 0.21 | 0.56 |
| Page faults and other kernel time | 0.95 | 1.08 |
| The cipher | 1.10 | 1.14 |
| BLAKE3 and CRC32C | 0.48 | 0.45 |
| Other user time: our code, RocksDB and the allocator | 0.8 | 3.9 |
| Total | 6.7 | 11.0 |

- **Three nodes.** The kernel, the cipher and the hashes take 6.0 s/GB, and the target is 6.1. A `write-0` of 3.1 GB/s would need 31 of the 32 processors
  at today's 10.1 s/GB for nodes, mounts and writers. The nodes' part of that gap would need fewer copies of each byte, which TLS and three replicas do not allow.
- **768 shards.** The additional 4.3 s/GB belong to messages, and no function of ours exceeds 0.1. A host's batch gives a shard 1.2 to 1.5 chunks for each Offer and
  Upload. The two designs of journal 1325 are still unbuilt, and so is one handler for all of a node's shards.
- **Duplicates.** On four busy cores, the handlers of all requests are 20% of the profile and applying the file's extents about 12%. The rest is spread over the transport. Each chunk
  shard also asks its holders twice a second whether they are complete, which was a sixth of the requests; one query for each pair of nodes would do.
