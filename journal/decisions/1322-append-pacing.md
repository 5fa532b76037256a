# The cost of a container write with many shards

## Problem

With 768 shards on 24 nodes, an append holds one chunk. For each GB the nodes made 11,000 container writes and 13,000 to 17,000 log
writes, each with a sync and two wakeups. Groups formed only while an earlier one was being synced, which takes microseconds on
tmpfs and little more on flash. And a message of one chunk was always copied, because storing it in whole 4 KiB blocks would have wasted over 1/64.

Figures are from four cores of a machine at a load of 60 to 270. Shares of the profile were repeatable to about half a point; CPU times varied by 20%.

## Changes

| Change | Gain |
|---|---|
| Above 300 appends a second, a group starts at most every 5 ms, unless it has 768 KiB or an append under 32 KiB | With 8 saturated nodes, whose queues already batch: 2,720 container writes per GB fell to 2,420, and 40,000 context switches to 35,000, together with the next row |
| The aligned copy runs on the disk thread | No worker thread is woken for it |
| A message is stored at 512-byte boundaries where the device accepts that | Copies fell from 6.2% of the profile to 3.1%. The gaps add about 0.5% to such a message. |
| jemalloc trims a thread's cache after 2 MiB instead of 64 KiB | The allocator fell from 5.1% to 3.8%, measured with 8 MiB |

The rate threshold keeps a lone writer from waiting: its first appends find no recent ones. The minimum chunk size is 32 KiB, so a smaller
append is a small file, the end of a file or an overwrite.

## What did not help

| Attempt | Result |
|---|---|
| Caching buffers of up to 256 KiB in jemalloc's thread caches | The allocator took 5.5% against 4.9% |
| Insert hints for RocksDB's memtable | Not built: only concurrent writers use them, and a sorted batch already reuses its position |
| Sleeping briefly before each poll, to save wakeups | Not built: it would delay the metadata requests that share the loop |

## One shared disk

New data had committed 0.27 GB/s on one virtual disk, against CephFS's 0.37. The guess was that syncs or small writes of the nodes lose
part of the disk's rate. They do not. The nodes write 3.03 bytes for each, in requests of 750 KB on average, with one flush for every 3 MB.
Alternating with fio (8 jobs, 4 MiB, direct), they wrote 1.21, 1.09 and 1.12 GB/s against 1.17, 0.98 and 1.18.

Two things remain. Four new journals are filled with 3.8 GB of zeros just before the clock starts, which is a fifth of that disk's fast
phase. And if an fsync precedes the upload, the host writes the data too: 0.95 bytes for each with 32 MiB files, against 0.1 with 256 MiB files.
CephFS was not measured again.
