# A mirror that compares with its own live tree

`docs/development/mirror-internals.md` has the mechanism. This entry records where it left the first design.

| First design | Now | Why |
|---|---|---|
| Copy the changed rows, extent pages included | Compare each changed file's extents with the mirror's live ones, and import ranges | Pages, segments and detached pages are private to each shard. The same comparison then resumes a run, reverts one and verifies one. |
| A stored cursor for each source shard | None | A repeated run finds finished files equal. It lists the entries again, which is the fast part. |
| `init --mirror` | The first run converts an unused pool | One step less, and the check for an unused pool is needed anyway. |
| A role `mirror` | Administrators of both pools | The run creates, holds and removes snapshots in both. A narrower role remains desirable for a timer at the other site. |
| Import owners, and evict them at the promotion | No owner, no flagged range and no orphan is imported | The reaper and the re-chunker then have nothing to do, and need no pause. A file that the source had not re-chunked keeps its boundaries after a promotion. |
| Copy each inode of the snapshot | Entries decide which inodes exist | A snapshot has the inode of an incomplete file but not its entry. Copying it would leave an inode with a link and no name in the promoted pool. |
| Equal chunk sizes | Not required | Extents name their chunks' sizes. Only deduplication of later writes suffers. |
| Projects are copied | They become directories | Their names and quotas are control rows. Not built. |

Rejected: a mirror that replays the differences as an ordinary host. It needs no new command in the shards, but cannot keep inode numbers or change times, must order renames, and cannot resume without a table from
source inodes to its own.

Comparing with the source's base instead of the mirror would keep file maps off the link. But an inode of the base may never have been copied, as above, and a resumed run would repeat all its imports.

## Measurements

`bench/snapshots.py --rows mirror --files 100000`: two pools of 3 nodes and the command on the same 4 cores and tmpfs. One run, on a busy machine with a load of 100.

| Run | Time | Chunk bytes copied |
|---|---|---|
| First, with 100,000 files of 4 KiB | 5.8 s | 409,600,000 |
| A new file of 512 MiB | 1.4 s | 536,870,912 |
| 16 overwrites of 1 MiB in it | 0.19 s | 16,777,216 |
| No change | 0.09 s | 0 |
| `mirror verify` | 1.8 s | |

`strace` counted the command's TCP bytes in both directions, for incompressible data. Averaged over its two links, they were 1.004 times the missing chunks' bytes for a new file of 256 MiB, 1.015 for 16 overwrites in it,
and 1.09 for 3,000 files of 4 KiB. The target is 1.1. Smaller files miss it, and so does a tiny change of a huge file, whose whole map is compared. A long round trip was not measured: a single large file
moves 32 MiB at a time.
