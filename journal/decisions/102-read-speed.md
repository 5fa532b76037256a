# Read speed

Figures are from an otherwise idle 8-core virtual machine with 3 nodes and 4 mounts, through
`bench/main_job.py`, with old and new runs alternating. Containers bypass the page cache, so every
first read comes from the disk. The machine is noisy: 16 runs of one binary gave 0.22 to 0.44 GB/s.

## Profile

The reader's own thread was the limit. Kernel readahead allocates and inserts every page on that
thread, and on this machine 83% of its time went to the first touch of new pages. Three hosts that
read one file together also caused up to three disk reads: a node cached a chunk only after its
second read had finished.

## Changes

| Change | Row | Before | After |
|---|---|---|---|
| A node's concurrent requests share a disk read, and a first read stays briefly in its cache | `hot-read`, GB/s | 1.14, 1.05, 1.27, 1.58 | 1.25, 1.35, 2.41, 1.94 |
| Threads of the mount call `readahead` 16 to 24 MiB ahead of a sequential reader | `stream-0` read, GB/s | 0.44, 0.36, 0.40, 0.44 | 0.72, 0.82, 0.95, 0.95 |
| The same | `hot-read`, GB/s | 1.25, 1.35, 2.41, 1.94 | 1.21, 1.73, 2.07, 1.47: no gain on 8 cores |
| 12 random reads in an 8 MiB segment prefetch it | `random-read` of 512 MiB, reads/s | 1,510, 1,260, 1,550 | 82,000, 112,000, 93,000 |
| Writeback starts behind a sequential writer of a mapping, together with the prefetch | `mmap` write of 256 MiB, GB/s | 0.28, 0.28, 0.28 | 0.34, 0.36, 0.33 |
| The same | 32 MiB | 0.13, 0.20, 0.15 | 0.21, 0.13, 0.21: within the noise |

The last three rows compare builds that also differ in the write path. Verifying small replies without
a worker was not measured alone.

The random-read gain comes from the page cache: the benchmark ends up reading the whole file. A single
miss still takes 0.6 to 0.8 ms, and uniform reads of a file of many GiB prefetch nothing. Twelve misses
take about as long as the segment's sequential read, so a wrong guess at most doubles the time, but it
can download nine times the bytes.

Each prefetch job opens the file, which costs four requests per 4 MiB. Mounts with less than 256 MiB of
memory do not prefetch, to keep their thread count.

## What failed or was rejected

- **Prefetching only while processors are idle** gave 0.48 to 0.62 GB/s instead of 0.72 to 0.95. The
  read's own threads made the machine look busy.
- **`NOTIFY_STORE`** would also allocate on other threads, but a late store overwrites newer bytes
  and raises the size. `readahead` is ordered by the kernel's own page locks.
- **Direct I/O for large files** has a limit of 3.6 to 4.8 GB/s, but forbids shared mappings.
- **Clearing the device's `strict_limit`** did not help mapped writes (0.236 against 0.234 GB/s on a
  busy machine). About half of their time is page faults of the writer itself.
- A clone of 1 GiB took 0.12 s on a busy machine, and was left as it is.
