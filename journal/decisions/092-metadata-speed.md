# Speed of small files and metadata

All figures come from `bench/metadata_benchmark.py` on a 32-core machine that other work kept at a
load of 35 to 90, with 3 nodes and 2 hosts on one shared disk. Gaps under 2x are weak evidence.
Request counts are exact.

## Rooflines

| Workload | FUSE requests per file | Hive requests for metadata | Bound |
|---|---|---|---|
| Untar, 5,000 files | 8.7 | 29 changes in all; the rest are journal records | One journal sync per `close` |
| Cold read of that tree | 4.7 | 540 | FUSE requests, with the chunks prefetched |
| `ls -lR` | 5.6 | | FUSE requests, 2 of them `getxattr` |
| `rm -rf` | 2.8 | 1 per entry | One Raft commit per entry |

In an untar, `close` took 64% of tar's system call time: 1.7 ms each, where fio's synced 12 KiB
write took 0.8 ms just afterwards. Only a `close` that is not durable would remove that.

## Against the peers

Files per second, 1,500 files. The peers ran once, half an hour earlier; hivefs ran three times.

| | hivefs | GlusterFS | CephFS | hivefs and MooseFS, 500 files, consecutive runs |
|---|---|---|---|---|
| Untar | 409-585 | 51 | 227 | 555 and 101 |
| Cold read | 3,972-5,304 | 334 | 220 | 1,486 and 488 |
| Cold `ls -lR` | 5,458-7,735 | 1,380 | 462 | 4,116 and 1,384 |
| Cold `find` | 10,222-12,893 | 2,622 | 1,625 | 12,073 and 10,610 |
| `rm -rf` | 413-507 | 157 | 396 | 427 and 690 |
| Cold compilation, ms | 640-1,006 | 9,743 | 6,470 | |
| Warm compilation, ms (ext4: 292) | 398-681 | 574 | 4,595 | |

MooseFS ran without durable data writes. Its full run did not finish in 240 s.

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| From the second first open in a directory, prefetch its small files | Cold read, alternating runs: 1,248, 867, 798 to 1,979, 1,814, 1,975 files/s | Up to 1 MiB in vain per open |
| A change keeps its directory's owned ancestors from going idle | Creates that went to the hive in one untar: 42 to 5. No measurable time. | More directories are locked if the host fails |
| No listing prefetch in a directory whose inodes exceed the cache | `find -size` over a million entries: stopped unfinished after 18 minutes; now 8 min 45 s | One request per `stat` there |

The last was a wrong guess: a page of 1,024 inodes for every 8 misses pays only if the page stays
cached. The million entries took 112 s to create on tmpfs. The writing mount peaked at 222 MB of
memory, and the reading one at 129 MB.

## Misses, and designs not built

- **`rm -rf`** is slower than on MooseFS. Acquiring a directory together with its files would turn
  each Raft commit into one local sync. But a failed host would then lock directories that it did not create.
- **Warm compilation** is 1.4 to 2.3 times ext4's time, not 1.3. Each absent name is looked up again
  every second (`090-host-caches.md`).
- **Frames.** In a shared directory, `rename` waits for the file's upload, so writing and uploading
  do not overlap across frames. Renaming first would show a partial frame if the host failed. Avoiding
  that needs entries that the shard hides until a watermark, in listings and after an eviction too.
- **A directory that several hosts change** cannot be cached. One create and rename there costs 2
  changes and 10 reads, of which 7 are the kernel checking the directory's permissions. A separate
  lease on permissions would remove those, but FUSE sends the same request for `stat`, which would
  then show an old modify time.
