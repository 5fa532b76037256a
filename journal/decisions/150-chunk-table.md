# The chunk index as sorted runs

This replaces the decision of [041](041-chunk-index.md).

## Problem

As two RocksDB rows, a chunk took 104 to 117 bytes of disk and 41 to 55 µs of CPU to ingest. One node's
572 million chunks would have needed 63 GB, more than the test disk had, and over 9 CPU hours. Ingesting
57 million took 25 minutes. A pool of 2 billion chunks would have spent 92 core-hours in the index alone.

## Options

Only the last was built; the figures of the others are estimates.

| Option | Verdict |
|---|---|
| One RocksDB row for the entry and the location | Saves a third. The cost is per row: a skip list insert, and about a microsecond in each compaction. |
| Pages of rows as RocksDB values | Two merge trees on top of each other multiply their write amplification, to about 80. |
| A second engine below `KeyValueStore` | The simulator replaces that interface, so it would never run the engine. |
| Run files of our own, with the memtable's log and the manifest in RocksDB | Chosen |

The log in the replica's key space keeps the property that mattered in 041: a change is atomic with the
applied Raft index, with no second sync. Keys are hashes, so a filter needs no hashing, and a merge
copies bytes. All file access goes through `Environment`, and half of the simulator's seeds flush after
under 2 KiB.

One row holds the replicated entry and the local location, which saves 32 bytes and a lookup for each
deletion. The price is that snapshots cannot be plain key ranges. Each column can be "unchanged", so a
snapshot is one more run with entries only, and older runs get a flag that voids their entries. Nothing
is rewritten at the switch.

## Results

`index_benchmark`, single runs on a shared machine at a load average of 20 to 150; CPU µs per chunk. The
old runs had 4 threads, an unlimited page cache and epochs of 400,000 chunks. The new ones had 8 threads,
a page cache of 4 GiB and epochs of 3 million, and include the deferred batches below.

| | Old, 5.7 M | New, 5.7 M | Old, 57 M | New, 57 M | New, 572 M |
|---|---|---|---|---|---|
| Ingest and first count | 41.0 | 5.8 | 54.9 | 8.0 | 10.9 |
| Offer of a duplicate | 11.4 | 2.1 | 44.2 | 7.8 | 47.7, from disk |
| Offer of a new chunk | 7.1 | 0.3 | 18.4 | 0.5 | 1.4 |
| Location | 18.9 | 1.7 | 52.8 | 5.7 | 41.2, from disk |
| Unreference, condemn, delete | 39.7 | 5.6 | 87.5 | 9.9 | 55.7, from disk |
| Bytes of disk | 117 | 158 | 104 | 83 | 73 |
| Peak memory, MiB | 1,162 | 2,060 | 2,065 | 3,801 | 4,759 |

It costs memory: the memtables, and 2.5 bytes per chunk of filters and page indexes, which `node.memory`
does not bound. A small index takes more disk, since its log is in RocksDB beside the runs. A first run at
572 million with a page cache limit of 8 GiB gave 9.8 µs and 682,000 chunks/s, but dirty pages took the
total to 17.5 GB, so it was repeated with 4 GiB.

## Deferred batches

The first table still spent a fifth of its time in RocksDB's skip list, and with 8 loops on a busy
machine they waited in its write groups: about 20 µs per chunk on 2.2 cores. Each Raft entry wrote five
rows, of which three always have the same keys. But the store has no log, so a write means nothing before
the next flush. A replica now writes its batch at 128 KiB or before a flush. Together with sizing a new
memtable like its predecessor, that gave the 9.8 µs above; the two were not measured apart.

In the main job at 80% duplicates (8.6 GB written and read back, `perf` on three nodes, one run each),
time in RocksDB fell from 2.40 to 0.42 s, and that in the index's own code stayed at 0.23 s. RocksDB is
now 1.6% of the nodes' time.

## Wrong guesses

- A listing could scan the whole memtable for each page, as that is "only 0.5 µs per row". It was 22% of
  a whole run with two `fsck`s. The memtable now sorts its hashes lazily.
- A test would find the bugs of tiny memtables. The first 100 seeds passed; all faults were of scale
  ([151](151-billions-of-chunks.md)).

## Weaknesses

The memtable was unbounded until [153](153-index-backpressure.md). A lookup that misses the page
cache blocks its loop unless it was prefetched, and `Apply` can only start the reads. The simulator
injects no errors into those blocking reads, as it does not for the key-value store.
