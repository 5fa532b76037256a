# What the code assumes about RocksDB

`src/io/rocksdb_*` and its callers were read against the headers of RocksDB 7.8.3.

| Assumption | Result |
|---|---|
| With no write-ahead log, a crash keeps a prefix of the batches. | Holds with one column family. A second one would need `atomic_flush`. |
| `Flush` returns once all earlier writes are durable. | Holds, since `wait` is the default. With `allow_write_stall` off it may first wait for compaction, which only delays a Raft checkpoint. |
| A clean close flushes the memtable. | Holds: `avoid_flush_during_shutdown` is off. Nothing depends on it. |
| `iterate_upper_bound` outlives its iterator. | Holds by the order of the members. |
| `memtable_whole_key_filtering` has an effect. | Holds, because the Bloom size ratio is not 0. |
| Only level 0 stalls writes. | Not quite: so do three unflushed memtables and 64 GB of pending compaction. Both mean that the disk cannot keep up, so the stall is kept. |
| A write that fails is seen. | Holds: a background error fails later writes or flushes, and the node exits. The compactor ignores a failed flush, but then removes no file. |
| `CompactRange` returns the space of deleted keys at a cost that follows them. | **Wrong.** With `kForceOptimized` it rewrites the whole store: each `gc --wait` took 15 to 28 s on a store of about 2 GB, and would have rewritten 144 GB on each of the planned nodes. It is now skipped for a store over 2 GiB in which under an eighth of the entries are deletions. |
| A small write is cheap. | **Wrong in practice.** Each Raft step wrote its own batch, and each batch joins a write group; loops then wait for a preempted group leader. See [150](150-chunk-table.md). |

Two costs remain. A scan steps over the tombstones in its range, so listing the repair queue or the
delta outbox from its start costs the recent deletions. And the scans of `fsck` and of snapshots fill
the block cache.
