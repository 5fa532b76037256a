# The chunk index

## Problem

One of 24 nodes indexes 572 million chunks in 16 GB of memory and restarts in seconds. It serves
51,000 Offer lookups and 76,000 read lookups a second, and up to 400,000 updates from GC.

## Options

An in-memory table of 11 bytes a key answers 33 million lookups a core-second. But it holds no full
hash, so "stored" would still need a disk read, and it has no order for snapshots, delta merges and
fsck. It would also need its own checkpoints. RocksDB gives all of that, atomically with Raft's
applied index, in memory that is a setting. It was chosen, and the table was not built.

The entry and the location are separate keys, since only the entry is replicated. An Offer still costs
one lookup: unless a flag says otherwise, an indexed chunk that is not in the repair queue is held.
GC candidates are queued as one value for each log entry, not one key for each chunk.

## What the measurements changed

All from `index_benchmark` with 4 million chunks and 4 threads, on a loaded machine.

**A cache of entries.** The leader looks a new chunk up five times: at Offer, Upload, Apply, delivery
and sweep. Lookups were half of the profile, and half of that was the partitioned filters. A
write-through cache that also remembers absence cut a new chunk from 48 to 36 µs. It adds a few
microseconds to uniformly random lookups.

**Prefetch.** 63 GB of index does not fit in memory, and a lookup that reads the disk blocked its event
loop. Requests now prefetch their keys on a thread pool. `Apply` cannot wait, so a GC page starts the
prefetch and reads behind it.

| No page cache | Blocking | Prefetched |
|---|---|---|
| Duplicate lookups a second, 16 at a time, four runs | 13,200; 28,600; 24,300; 6,800 | 34,500; 56,600; 50,800; 14,900 |
| Chunks collected a second, one run | 20,700 | 27,900 |

The first version prefetched whenever the index exceeded the node's memory setting. With the index in
the page cache, that cost 51 µs a lookup instead of 13. The store now samples the lookup time and
skips the prefetch while it is short, which gives 13.2 against 12.0 µs.

## Limits

The disk allowed 40 million chunks, not 572 million. At that size collecting a chunk (three updates)
costs 115 µs, so reclaiming 3.5 GB/s on one node would take about 6 cores, and ingesting it 3. Both are
extrapolated. Each replica repeats the lookups of a delta page, which keeps `Apply` a function of the
replicated state alone.
