# Mapped writes, and random reads of large files

## Mapped writes: no gain

The `mmap` row (32 MiB) gave 0.12 GB/s, against SeaweedFS's 0.23. Much of that is the row's cluster, which has
just started: one first `create` took 174 ms, and later ones 2 ms.

The rest of 32 MiB is 45 to 70 ms of stores and 35 to 65 ms of `msync`. During the stores the writer is always on
its processor, and two thirds of its time are page faults: one for each 4 KiB, since FUSE has no large folios. That
bounds the row at about 0.6 GB/s. ext4 takes 20 and 20 ms. We tried twice to shorten the `msync`, which sends
what lies behind the last 8 MiB boundary that the mount saw.

| Change, GB/s | Machine | Before | After |
|---|---|---|---|
| Steps of 2 MiB (`d89ea8e`): first 32 MiB of a cluster | Idle, 32 cores | 0.11, 0.18, 0.20 | 0.20, 0.19, 0.21 |
| The same: later 32 MiB, nine runs | | 0.23 to 0.28 | 0.24 to 0.29 |
| The same: 256 MiB | | 0.39, 0.35, 0.44 | 0.42, 0.45, 0.41 |
| A thread follows the writer by 1 MiB, with `cachestat` (`3592ef3`): 32 MiB, nine runs | Shared, tmpfs | 0.10 to 0.29, median 0.26 | 0.20 to 0.24, median 0.22 |
| The same: 256 MiB | | 0.36, 0.39, 0.38 | 0.31, 0.31, 0.31 |

Only the second is reverted: despite its title, `d6374f8` kept the steps of 2 MiB, and the published row has them.
The first took the kernel's reads as the writer's position, but they run megabytes ahead. The
second raised the writer's CPU time by a third, probably because each cleaned page flushes its TLB, and did not
shorten the `msync`. Its two builds also differed in other changes. Clearing `strict_limit` again did nothing.

## Random reads

We expected the disk to dominate, and for a file of 512 MiB a miss is one chunk read of 0.4 to 0.5 ms. But a file
of 32 GiB was three times slower. Its map exceeds the host's cache, so most reads fetched 2,048 extents to use one.
Once a file's map has been trimmed, a read of up to 128 KiB now fetches 16 (`a000d88`).

| 4 KiB direct reads on one thread; idle machine, alternated | Before | After |
|---|---|---|
| 32 GiB, reads/s | 702, 737, 584 | 1,645, 1,831, 1,584 |
| Its p99, ms | 5.4, 5.1, 6.2 | 1.7, 1.6, 1.9 |
| 512 MiB, reads/s | 2,576, 2,340, 2,092 | 2,313, 2,509, 2,231 |

The large file was 64 clones of the small one, so its map was real but some chunks came from caches. What remains
is two round trips in a row, and a whole chunk for 4 KiB, which its hash requires.
