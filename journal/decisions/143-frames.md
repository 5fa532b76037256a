# Renaming a frame before its upload

## Problem

An 8 MiB frame took 30 ms, of which `rename` waited 17 for the upload and the commit
(141-write-rooflines.md). It waited because a published file must appear whole or not at all.

## What each idea could gain

Frames per second, three alternating runs on an idle 32-core machine (commit 07732cb). "No wait" simply skipped
the drain, which is unsafe, to get an upper bound before any design.

| Variant | Runs |
|---|---|
| Unchanged | 27.9, 31.5, 30.4 |
| Journal while the writer writes | 29.4, 29.6, 29.1 |
| The same, and push every 4 MiB | 34.2, 33.6, 31.0 |
| **No wait in `rename`** | 45.1, 45.9, 43.8 |
| The same, and journal while writing | 45.8, 43.7, 46.6 |
| The same, and 16 MiB batches | 44.7, 42.7, 38.0 |

We expected most from overlapping the journal with the writing. It gains nothing here, where the journal and the
three replicas share one disk. An 8-core machine showed a gain in six of six pairs, so we built it (commit
d9a6d96). The idle machine then gave 46.7, 49.2, 43.1 with it and 46.7, 46.9, 51.2 without, and we reverted it.

## Designs for a rename that does not wait

| Design | Verdict |
|---|---|
| The writer acquires the directory | Any reader or second writer takes it away. |
| The shard stores the rename as an intent, applied at a watermark | The owner's own lookups and removals would have to wait or see through it, also in a full pool. |
| Apply it, and fail readers with `EBUSY` while the owner is silent | `ls -l` and `rsync` would fail, against P2. |
| **Apply it, and hide the entry from other hosts until the file's last record has committed** | Conflicts and leases work as for any rename. |

A lookup already recalls a file's owner, and a listing now does so for such entries, so a connected host's frame
is visible at once. An eviction unlinks the entry. A hidden file has no name at all, which would be wrong for an old
file with a few new writes. So only a file that is under 2 s old and was never drained qualifies. A rename that
replaces a file still waits, because readers would need the old one.

As built: 46.7, 49.2, 43.1 frames/s against 34.4, 33.2, 34.4. The cost is that a returned `rename` no longer
implies that the hive has the frame.

## Mistakes

- After journal damage, a skip record advanced the watermark and revealed a partial frame. We had judged that to be
  ordinary reported damage. Commit 9818f3d unlinks such a file.
- After an eviction the unlinked inode was gone, and with it the path for `lost+found`. The export now takes the
  path of the retained copy.

The simulator's `frame` workload met a hidden entry 120 times in 500 seeds.

## What remains

The target is 107/s, and the disk allows 65 to 89. On an 8-core machine a frame now takes: create 6.1 ms, write
calls 4.9, fsync 6.8, rename 4.5. The two Raft commits and the fsync queue behind the previous frame's three
replicas. In a directory that the writer owns (`frames-private`), create and rename fall to 2.1 ms together, but
fsync rises to 9.4.
