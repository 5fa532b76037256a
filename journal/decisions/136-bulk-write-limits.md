# What limits bulk writes

Unless marked, figures are three alternating runs on an idle 32-core machine, with the scheduler of 134 and
0.25 to 2 GiB per stream.

## Bytes that reach the disk

Per logical byte, on a shared machine, nodes wrote 3.02 to 3.03 and journals typically 0.06 to 0.11 for new data, and 0.645 and
0.029 at 80% duplicates. The journal's share is the unconfirmed buffer at each file's fsync. A disk that takes
2.3 GB/s so allows 0.74 and 3.4 GB/s, and a design with no journal bytes would gain 3 to 5%.

A fsync that waits up to 250 ms for the hive instead of 50 cut the journal's share to 0.001, but the pipeline then
drains after each file. It ran together with batches of a third of the buffer, and Commits held for 100 ms:

| | Unchanged | All three |
|---|---|---|
| `write-80` on disk, GB/s | 3.71, 2.96, 3.33 | 3.60, 3.12, 2.78 |
| `write-0` on disk | 1.05, 0.76, 0.86 | 1.05, 0.84, 0.76 |
| `stream-0` on disk | 0.80, 0.69, 0.69 | 0.77, 0.60, 0.62 |
| `write-0` on tmpfs | 2.35, 2.23, 2.31 | 2.40, 2.14, 2.32 |
| `write-80` on tmpfs | 5.88, 6.03, 6.34 | 5.76, 5.56, 5.42 |
| `write-100` on tmpfs | 8.56, 8.09, 8.13 | 8.09, 6.83, 8.20 |
| `stream-100` on tmpfs | 2.80, 2.93, 2.74 | 2.64, 2.51, 2.72 |
| Node CPU s/GB, 0% | 4.43, 5.05, 4.49 | 4.05, 4.63, 4.56 |
| 80% | 1.08, 1.19, 1.09 | 1.04, 1.13, 1.13 |
| 100% | 0.17, 0.18, 0.19 | 0.13, 0.15, 0.13 |

Only the batches were kept, in a milder form: a quarter of the buffer, up to 16 MiB. 134 has their own gain.

## Node CPU time

Shares of the profile for new data, on a shared machine:

| TCP | AES-GCM | Our code and RocksDB | Appends and syncs | Sleeping and waking | Hash and CRC | First touch of memory | Other |
|---|---|---|---|---|---|---|---|
| 27% | 20% | 19% | 9% | 8% | 7% | 7% | 4% |

| Attempt | Result |
|---|---|
| An AES-GCM kernel of our own on VAES, which prefetches in its loop (commit 5738165) | On a shared machine, 0.075 to 0.134 s/GB for encryption from memory, against ipsec-mb's 0.086 to 0.183. That is about 5% of the nodes' time, misses the target still, and is not worth cryptographic code of our own. |
| The same, with AES and GHASH interleaved by hand | No faster than the library |
| Holding an entry until the shard's previous one commits, with 24 MiB of credits (same commit) | 20% fewer flushes; CPU time within the noise of one run on a shared machine |
| One entry at a time, those credits and the kernel, added to "all three" and the disk queue limit | 4.14, 4.94, 4.06 s/GB at 0%, and 1.02, 1.11, 0.96 at 80% |
| Socket buffers of 128 or 512 KiB, a 2 MiB low watermark, 3 KiB cipher pieces | No gain, in single runs on a shared machine |
| Hosts send to all three replicas | Not built. It would move about a quarter of the nodes' time to the hosts, and triple their traffic. |

So the targets of 3.2 and 0.8 s/GB are missed on an idle machine.

## One stream of duplicates

A 1 MiB write call is a serial chain. Medians from a system call trace on a shared machine, with tenth percentiles:

| Step | µs |
|---|---|
| The writer pins its pages, and the mount starts to read | 107 (54) |
| The kernel copies page by page | 305 (230) |
| The mount's own work before it replies | 14 (9) |
| The writer's processor wakes | 87 (58) |

The tenth percentiles add up to 3.0 GB/s, against the 2.8 measured on the idle machine. The earlier roofline of 3.5 to
4.3 was taken before the benchmark pregenerated its data, which the kernel now copies from memory and not from the
cache. A second reading thread cannot help, because a synchronous write is one request at a time.
