# Small writes after a trim stalled the whole pool

**Found by** an independent tester of the limits.

**How it showed.** After a trim of a fragmented image of 1 GiB, 3,000 writes of 4 KiB took over 45 s to commit, and unrelated calls of other hosts waited 27 to 60 s.

**Cause.** A page of a file map has its end offset as its key, so the search for the page of a write has no near upper bound. Each search stepped over RocksDB's tombstones of all
later pages. Up to 2,048 records were one Raft entry, which every replica applied on a loop that other shards share.

**Fix.** A replica's store notices when one move of a cursor passes 64 deleted rows, and then keeps the live keys of that range in memory (`raft/sparse_range_index.h`). Later scans
read those rows by key. That changes no result, and serves every other scan of the store too. The leader also proposes a costly Commit
[in parts](../decisions/2164-commits-in-parts.md).

**Options that were not built.**

| Option | Why not |
|---|---|
| Start a new segment after each hole, or limit the span of a page | It changes the rows, so replicas of 0.4.0 would differ. It does nothing for `rmdir` or other scans. |
| Cache the empty gaps, and split a gap at each write | A scan then needs a cursor for each live row. A buffered row also hides the tombstones that the store's cursor has passed beyond it, so descending writes never learn them. |

**Result.** The tester's script commits the writes in 0.03 s, and the longest unrelated call takes 0.1 s.

**Cost.** Up to about 1 MiB for each store of a replica, and one lookup in that index for each write. The first scan of a range still passes each tombstone once.

**Test.** `SparseRangeTest` counts the tombstones that RocksDB passes, for ascending, descending and random writes, and compares scans with a model.
