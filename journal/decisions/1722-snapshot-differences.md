# Differences between snapshots

The target was 100,000 changed rows a second, whatever the pool's size, for `snapshot diff` and for the deletion of a snapshot.

Shards compare rows, and the command turns them into paths. Paths on the shards would need calls between shards for each ancestor, and the two names of a rename are usually on different pages anyway.
The cost is that the command holds the whole list.

A modified file is named by its inode's newest link. Naming all its links would need a scan of all entries, or an index from inodes to entries that each create pays for. So a file whose newest link is removed is reported by number.

## Seeks

The first version read each row with `FindRow`, which opens a RocksDB iterator for each snapshot of the comparison. Deletion made up to four point reads for each row. But both get their keys in order, and the
keys of one job are adjacent. `ScanNearKeys` steps through them with one iterator, and seeks again after 8 foreign rows.

`bench/snapshots.py --rows diff delete --files 100000`, with 3 nodes on 4 cores and tmpfs. One run each, on a busy machine with a load of 70 to 100. Times include the command's start, about 50 ms.

| | A seek or a read for each row | `ScanNearKeys` |
|---|---|---|
| Diff of 100,101 rows, of added files | 1,024 ms | 299 ms |
| Diff of 200,201 rows, of removed files | 1,845 ms | 411 ms |
| Diff of 2 rows, in a pool of 100,000 files | 60 ms | 49 ms |
| Deletion into an older snapshot | 39,000 rows/s, 29 µs a row and replica | 77,000 rows/s, 15 µs |
| Deletion of the oldest snapshot | 87,000 rows/s, 13 µs | 143,000 rows/s, 9 µs |

Merging into an older snapshot still misses the target here. It writes four rows for each version where the other case writes two, and the three replicas shared the cores. Fewer writes need a format in which a merge
renames a whole snapshot's versions instead of moving each. Changes that are scattered over a large pool still cost up to two seeks a row, and were not measured.
