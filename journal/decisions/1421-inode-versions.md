# A new inode needs no version

With the rule of `snapshot_rows.pml` for all rows, each new file saved two "absent" versions with their index rows, and each write of an inode read the store to
find out whether it was saved already. Through the client library, the leanest path for small files, 100 snapshots raised the nodes' CPU time from 124 to 171 µs a file.
`SaveVersion` was 16% of their samples, nearly all of it point reads. The machine was busy.

`Inode::version` is the log position of the last change, and numbers are never reused. So a value belongs to a snapshot exactly if it has a link and its version is at most that of the cut.
A write saves the cached old value under that condition, and a deletion moves a version under the same one. Neither reads the store.

| | All rows alike | Inodes by their version |
|---|---|---|
| Versions for a new file | 2 | 1 |
| Saving versions, of the nodes' samples | 16% | 7% |
| Node µs a file, without and with 100 snapshots | 124, 171 | 116, 137; 93, 126; 94, 117; 113, 135; 121, 150; 90, 114 |

So this path still costs the nodes 18 to 35% more, and its rate was no lower in any of these runs. An orphan's inode now costs nothing either.

A first idea skipped only the save of a new inode, and kept the general rule for deletion. That moves the inode of a file which was created after P into P, where it pins its chunks for as long as P lasts.
`BUG_MERGE_IGNORES_TIME` in `snapshot_inodes.pml` is this mistake.

The index of changes no longer lists new inodes. A comparison of two snapshots finds each through its new entry, and so it also finds the inode of an incomplete entry.

Not done: the entries of a directory that is newer than the last snapshot need no versions either, which would remove the remaining cost for unpacked trees. A comparison of snapshots would then have to
walk new directories across shards, instead of scanning each shard's index.
