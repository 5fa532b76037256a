# One budget for the writers of the first disk

**Problem.** A node frees containers and index runs only after a flush of RocksDB, and that flush waits for space. So any writer that fills the first disk
[deadlocks the node](../bugs/2160-index-merge-deadlocks-full-node.md).

**Decision.** Each writer asks one budget, which measures the disk and the store at that time. There are three levels, by how much freeing space depends on the writer.

| Level | Writers | Leaves free |
|---|---|---|
| Optional | Spill files, further segments of the Raft log | The store's flushes and compactions, and 64 MiB |
| Replacement | Index merges, staged snapshots | A flush, and 64 MiB |
| Reclamation | Flushes of chunk tables, compaction of containers | A flush, and 16 MiB |

RocksDB's own compactions pause between the last two levels. A merge may therefore use their space: it ends without them, and frees more than it took.
With one level, the merge in the tester's pool was allowed about 100 of the 350 MiB that were free, and needed 145.

GC cannot wait for space, so its sort has a fallback with no file: repeated scans of the sealed deltas, each of which yields about 262,000 hashes, divided among the chunk shards that wait.

**Options that were not built.**

| Option | Why not |
|---|---|
| Merge a range of hashes at a time, and cut it from the inputs | A run's trailer follows its pages, so this overwrites durable bytes, or needs a format that 0.4.0 cannot read. |
| Fail a compaction of RocksDB instead of pausing it | The database becomes read-only. |
| Refuse compactions in advance, with `SstFileManager` | It reserves the size of the input, so the compaction that follows deletions would never start. |
| Count twice the delta outbox in the workspace | Deletion adds deltas after the writers have stopped, so GC could still lack the space. |

**What remains.** Applying log entries is not charged, and another program can fill the disk. A node then waits, as before. A merge of a whole table needs the space of its output.
