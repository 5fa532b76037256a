# Request groups

## Problem

With 24 nodes and 768 shards, a GB needs 13,700 Offers, as many Uploads and 14,500 Reads: one for nearly every chunk. Requests
that were queued together already shared a socket write, but each reply had its own write and wakeup. The plan was one Offer,
Upload and Read for each node, with a status for each shard, and expected to save 4 node CPU-seconds per GB.

## Options

| Option | Verdict |
|---|---|
| One request that lists shards, and one reply | A leaderless shard, or one that waits for credits, delays the others. A partial reply needs a second call for the rest, and state on the node that expires. Retries, hedging and level 0 would each need a second path. Not built. |
| Group the frames, and hold the replies until all are ready or a timer fires | Chosen. Structs, handlers, retries and memory limits stay per shard, and level 0 is one condition in the connection's writer. Erasure-coded reads use it unchanged. |

The timer starts when the group arrives, because the connection's loop is awake then. Starting it with the first reply would add a wakeup
to each group.

## Measurements

`bench/node_cost.py`, an idle machine with 32 EPYC cores, three alternating runs, 24 nodes and 768 shards, node CPU s/GB. Both
builds merge uploads (1302).

| | No groups | Groups |
|---|---|---|
| New data | 12.3, 11.6, 11.4 | 12.4, 11.9, 11.5 |
| Duplicates | 0.94, 0.88, 0.89 | 0.97, 0.86, 0.85 |
| Cold reads | 3.01, 2.95, 2.79 | 2.90, 2.71, 2.71 |

**The expected gain did not appear**: reads save about 5%, and writes nothing measurable. The estimate was wrong because Offers and
Uploads were only 27,000 of 220,000 requests for each GB; the rest were Raft's. Groups stay for the reads, of which an erasure-coded
pool sends four for each chunk. Their gain there is not measured.

## What remains of reads and duplicates

Both miss their targets: with 96 shards neither has changed (2.6 and 0.68), and with 768 they are at 0.94 and 0.87 of f91fa960.

- Three nodes, where a request has 7 chunks, read for 2.0 s/GB. So all per-request costs together are 0.6 to 0.7 s/GB. In a profile on
  four pinned cores, tmpfs took 19% of a read, TCP 15%, the cipher 10% and CRC32C 4%. Nothing else reached 3% by itself.
- The same 3-node read costs 1.0 s/GB on four pinned cores, and new data 4.0 instead of 7.7. Moving bytes and wakeups between idle
  cores is the probable cause, and is not profiled.
- Readahead requests of twice the size gave 2.53, 2.45, 2.43 against 2.68, 2.58, 2.62 with 96 shards, and nothing with 768. Not kept,
  because a reader waits for the whole request.
- Of a duplicate's cost, handling its Offer is about 20%, and applying its file map on five metadata replicas 13%.

## Smaller changes

- A leader asked its other holders every 250 ms whether they are complete. It now asks every 500 ms, at a time that all shards of the node
  share, so that the queries form groups.
- After a retry on any shard, a host with a slow batch probed every chunk shard of that batch. In the run of 1500, nodes served 384 Lookups a
  second. A probe now needs a retry of that shard, or a failure of one of its nodes. The gain is not measured.
