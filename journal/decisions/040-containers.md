# Containers and their recovery

## Problem

Chunk bytes must be written once per replica, with one sync for all shards of a disk. Locations live
in a key-value store with no write-ahead log. After a power loss Raft applies the lost entries again,
but the log has no bytes, so those entries must find them.

## Finding the bytes again

| Option | Why not |
|---|---|
| Sync the key-value store with each group | A second log, and a third sync for each upload. |
| Put a node-local location into the Raft log record | The log would differ between replicas, and compaction would have to search it. |
| Scan all containers at a start | Costs the pool size. |
| A footer for each container | An open container has none, so a second mechanism is needed anyway. |
| Headers that name (shard, log index), and a checkpoint key for each container | Chosen |

All record headers of a group come first, so a scan reads one block for each group. The checkpoint key
needs no flush: the store keeps a prefix of its writes, and the key follows the locations. Removing a
container does need one. Live bytes are counted for each (shard, container) in the batch that changes
the location. A node-wide counter would be smaller, but it drifts when entries are applied again.

## Speed

`transfer_benchmark`, 3 nodes on one disk, three alternating runs. The machine was shared (load 35
to 80), and two runs of the same binary differed by up to 35%, so only the last row is a certain gain.

| Change | Before | After |
|---|---|---|
| Concurrent groups in separate files, each one synced write (6695eac): GB/s on disk | 0.74, 0.58, 0.58 | 0.87, 0.57, 0.71 |
| The same on tmpfs | 0.89, 0.85, 0.89 | 0.93, 0.96, 1.03 |
| Merged reads of adjacent chunks: GB/s | 1.93, 2.08, 1.97 | 3.67, 3.20, 3.96 |

Merged reads also cut node CPU from 1.53–1.65 to 0.83–1.06 s/GB. They work because a host prefers one
replica for each shard, not for each hash as first designed; that would split every run three ways.

The first writer (ef62b3b) overlapped writes and syncs in one file, and needed a chain to order them.
Separate files are also simpler. It let the disk layer allocate a fresh aligned buffer for each group:
the write call was 22% of node CPU, of which the copy was 4.5% and most of the rest page faults. The
buffers are now reused. That change landed together with allocator options, so it has no figure alone.

Tried with no measurable gain:

- `fallocate` of containers: fio gave 0.91–1.23 GB/s without it and 0.77–1.20 with it.
- 1 or 2 uncommitted entries for each shard instead of 4, to merge more: 1.54–1.77 CPU s/GB at 80%
  duplicates against 1.57–1.66.
- Host batches of 512 or 32 chunks instead of 128: 4.8–5.8 and 5.3–5.6 CPU s/GB.

The guess that per-message costs dominate was wrong. One event loop instead of six removes 60% of the
context switches and only 15% of the CPU. At 80% duplicates the nodes spend 24% in TCP, 13% in AES and
12% in RocksDB. New data costs about 5 s/GB, which misses the target of 3.5.

## Tests

Seven rules were removed one at a time. Three removals passed all tests, twelve seeds of random power
cuts included: verifying the last group, not checkpointing an open container, and flushing repairs.
Each has a directed test now.
