# What the changes to replication gained, and what remains

## Result

One commit with and without the changes of 1320 to 1324, on an idle 32-core AMD EPYC machine, with tmpfs. Both sides have the hosts'
request groups and merged uploads. Medians and ranges of three alternating runs of `bench/node_cost.py`; the first run without
the changes was disturbed. The rows with three nodes ran under `perf record`.

| | Without | With |
|---|---|---|
| New data, 768 shards, node CPU s/GB | 15.1 (14.9–24.8) | 11.8 (11.5–12.2) |
| Its rate, GB/s | 1.06 (0.64–1.14) | 1.29 (1.21–1.31) |
| Its visibility p99, ms | 242 (239–267) | 203 (192–220) |
| Cold reads, 768 shards | 3.08 (3.03–3.35) | 2.90 (2.84–2.98) |
| Duplicates, 768 shards | 1.19 (1.03–2.22) | 1.47 (1.21–1.61) |
| New data, 3 nodes | 8.59 (8.46–8.68) | 8.33 (8.06–8.66) |
| One writer on 24 nodes, GB/s | 0.85 (0.81–0.87) | 0.88 (0.78–0.91) |
| Its visibility p50, ms | 12.2 (10.2–13.9) | 9.3 (7.8–9.5) |
| Its rate until `status` counts three copies | 0.80 (0.77–0.81) | 0.73 (0.65–0.75) |

Release f3c939e2 had 16.5 and 8.2 s/GB for new data, so the targets of 0.5 and 0.75 are missed. The last row is a cost: followers have
synced the chunks as early as before, but count them about 0.15 s later. The duplicates' ranges overlap, and the difference is not explained.

## What stands in the way

**Three nodes.** On four pinned cores a GB costs 4.7 s: tmpfs 34%, TCP 20%, AES-GCM 16%, hashes 8%, and our code with the allocator
and RocksDB 16%. Removing all of the last part would not reach 0.75. The idle machine costs 8.3 for the same work. Its
profile was incomplete, but showed the AVX2 versions of AES-GCM and BLAKE3, the socket copies, and the spin locks
that a wakeup releases. Running a connection, its cipher and its disk write on one core is the next thing to try.

**768 shards.** The profile stays flat: our code 43%, tmpfs 14%, TCP 16%, AES-GCM 8%. An entry of about one chunk still takes
four messages, three container writes that share little, and five applications. Two designs would change that, and neither was built:

- Give the shards of one leader few distinct sets of holders, so that their appends share socket writes and container groups. That
  narrows the set of nodes that can rebuild a failed one.
- Send a node's chunks for all shards in one message outside the log, and log many chunks in each entry, as coded shards do.
