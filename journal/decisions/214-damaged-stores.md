# Short scans, and rebuilding a damaged store

With one bad block at the start of a level's second file, a RocksDB 7.8.3 scan ends with status OK.
`MergingIterator::SkipNextDeleted` drops the level without reading its status. The other levels continue, so
the scan can also skip rows in the middle, or show deleted ones.

| Option | Result |
|---|---|
| A sentinel row after each range | Fails: the sentinel may be in another level. |
| Seek again after the last row | Fails for the same reason, and the caller has used the rows by then. |
| `ignore_range_deletions`, which avoids the faulty code | Existing stores contain range deletions. |
| Verify checksums in a `FileSystem` wrapper | It does not see block boundaries in a readahead. |
| Interpose `VerifyBlockChecksum` | Depends on a private symbol, and misses read errors. |
| Count cache misses and insertions through `Statistics` | Chosen. A public interface, checked at every step, whatever the cause. |

A suspected failure is confirmed by a scan with `ignore_range_deletions`. Only confirmed corruption discards
the store, so a wrong suspicion cannot discard all replicas.

Upstream also reports data loss in compactions. A test compacts a damaged file together with a range deletion,
and 7.8.3 reports the corruption. The chunk table has no such fault: the manifest gives each run's page count,
each page has a checksum, and a short read is an error.

## Rebuilding

Rebuilding one shard would keep more, but RocksDB's files mix the shards, and after a failed compaction the
store is read-only. So the node moves the store, the log and the chunk tables aside. Tearing a running node down
needs all loops stopped, and damage is found in synchronous calls on any thread. So it writes a marker and
executes itself again, and the start does the rest. The moved files are never deleted: they may be the only copy.
