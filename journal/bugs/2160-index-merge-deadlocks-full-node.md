# An index merge deadlocked the nodes of a full pool

**Found by** an independent tester of the limits, after a design review had predicted it.

**How it showed.** Three nodes with 3 million chunks in one shard were full. After the removal of a third of the files, `gc --wait` timed out,
and each node logged `waiting for disk space` without end. A restart did not help.

**Cause.** The deletions made a merge of the whole index due, and nothing compared its size with the free space. The merge filled the disk, and its
partial file was removed only after a flush of RocksDB, which waited for space. A restart had to flush before it removed any file.

**Fix.**

- A run that no manifest has named is removed at once. A node that starts on a nearly full disk opens its store read-only, and removes such runs.
- Every writer of the first disk leaves the space of a flush free ([decision](../decisions/2163-one-budget-for-the-first-disk.md)).
- The largest chunk table counts in the workspace, so writers get ENOSPC while its merge still fits.

**Wrong guesses.** Each of the first three was built, and failed the tester's script or the simulated test.

| Attempt | Result |
|---|---|
| Merges leave RocksDB's whole workspace free. | No deadlock, but the merge never fitted. The index grew from 240 to about 600 MiB, and the pool stayed full. |
| Merges may use the space of RocksDB's compactions, and the other writers stay unlimited. | The deadlock returned. Compaction of containers moved 2 million tiny chunks, and the flushes of their new index rows filled the disk. |
| The size of the memtables, read once a second, is the size of a flush. | In the simulator a burst filled the disk between two readings. The Raft write buffers, which precede each flush, were also missing from the figure. |
| The size of a merge's input is that of its output. | By calculation: after deletions the input is 1.5 times the old index, and the merge that frees it would never start. A sample of 4,096 rows now predicts the output. |

**Cost.** A node counts as full earlier, by the size of its largest chunk table: 3.8 GB of a first disk of 1 TB in the sizing example. While it is full, a table is
rewritten after a growth of a quarter instead of a half.

**Tests.** `test_a_node_starts_on_a_disk_that_an_interrupted_merge_has_filled` fails on 0.4.0, whose node exits. `FullFirstDiskTest` runs a node on a simulated disk on which
the store takes space. `ChunkTableTest`, `DeltaSorterTest` and `RocksDbCompactionTest` cover the single writers.
