# The hive's cost per byte

## Problem

Three nodes spent 6 to 7 CPU seconds per GB of new data, against a target of 3.0. A profile of 7.0 s/GB
had sending 0.98, AES-GCM 0.97, page faults 0.80, RocksDB 0.66, receiving 0.59, sleeping and waking 0.54,
the aligned copy 0.34 and interrupts 0.28.

## Changes, each by itself

Node CPU s/GB for new data on disk, in three alternating runs on an 8-core virtual machine that ran nothing
else. Its speed varied by 20% between runs, so only differences above 0.5 are firm. In the first table
each row adds to the one above.

| Change | s/GB |
|---|---|
| Before | 6.89, 5.92, 6.36 |
| No copy before a container write | 5.51, 5.77, 5.05 |
| `SO_RCVLOWAT` of 1 MiB within a large message | 5.39, 5.20, 5.17 |
| Prefetching inside AES-GCM | 4.86, 5.03, 5.35 |
| Thread sharing (132) | 5.54, 4.90, 4.70 |

Here each row is compared with the first, which also has the new chunk index:

| Change | s/GB |
|---|---|
| Before | 4.79, 4.56, 4.10 |
| CUBIC instead of BBR | 3.90, 3.98, 4.30 |
| Freed memory kept for 60 s | 3.73, 4.21, 4.19 |
| A low watermark of 256 KiB (no difference; it is now 512 KiB) | 4.17, 4.36, 4.83 |

**No copy.** Direct I/O needs aligned memory, and chunks have odd sizes. Padding each chunk would waste
3% of the disk. Instead a large message is received into aligned blocks and written as it is, and each
record header gives the gap before its bytes. That costs at most 1/64, and a few KiB for a typical
upload. It also removed the staging buffers, about 40 MiB for each node. An append and its sync run on one
disk thread, because io_uring passed them to a kernel thread separately.

**Prefetching.** Journal 021 found that prefetching a whole record ahead is slower. Prefetching 1.5 KiB
between pieces of 1.5 KiB works: encryption from memory fell from 0.18 to 0.11 s/GB on one thread, where
0.095 is the cost from the cache. Copying first gave 0.17, and non-temporal stores after decryption 0.12
against 0.13. In the nodes' profile the cipher fell from 0.97 to about 0.7. But with four threads encrypting
without pause on a busy machine, the gain disappeared (0.15 to 0.19 against 0.16 to 0.18). ipsec-mb 1.3 writes a
global error code in every call, which is the likely cause and is not confirmed. A node at the customer's peak
averages about one such thread.

**CUBIC.** Journal 024 saw no gain, under noise. On an idle 32-core machine BBR cost 5.65, 5.73 and 5.47
against 5.07, 5.68 and 5.02. It paces with a timer for each segment. Linux defaults to CUBIC, so most machines
gain nothing. The cost is that an administrator's choice of BBR is overridden, which may hurt a lossy long link.

**Page faults.** This hypervisor takes back free huge pages, so touching one costs several seconds per GB.
What remains is the first touch of about 100 MiB for each node. It is 0.4 s/GB in a run of 2.7 GB, and a longer run
amortizes it. Touching that memory at the start would only move the cost out of the measurement.

## What did not help

On the idle 32-core machine, three runs each:

| Variant | Disk, s/GB | tmpfs, GB/s |
|---|---|---|
| The changes above | 5.07, 5.68, 5.02 | 1.69, 1.64, 1.71 |
| 8 concurrent groups instead of 3 | | 1.66, 1.69, 1.45 |
| The same, with 48 MiB of credits at least | | 1.76, 1.71, 1.82 |
| Groups of 8 MiB instead of 4 | 5.55, 5.37, 4.98 | |
| Host batches of 16 MiB instead of 8 | 5.26, 5.44, 4.78 | 1.53, 1.77, 1.76 |

Three chunk shards instead of six gave 3.65, 3.44 and 3.79 against 3.96, 3.83 and 3.86 on the 8-core machine.
Six stay, because the count limits how far a pool can grow. The guess that larger uploads would save a third
was wrong: at 1.3 MB each, nearly all cost is per byte or per chunk.

CPU time by thread then showed two loops with 0.26 and 0.29 s/GB and all other loops under 0.08. Each kind of
connection had its own round-robin counter, so the busiest ones shared loops. One counter, twice the loops and
six groups of up to 8 MiB together gave 0.92, 1.00 and 1.03 GB/s against 0.92, 0.86 and 0.97, at a load average of 40
to 65. That is within the noise. The groups are kept because fio needs more than three writers on tmpfs
(3.9 GB/s with 3, and 8.3 to 9.1 with 9).

`MSG_ZEROCOPY` was not built: the kernel copies on loopback, so it could not be measured here.

## Result and limit

Idle 32-core machine, alternating, before (with the new chunk index) and after, without the last change:

| | Before | After |
|---|---|---|
| `write-0`, s/GB | 6.41, 6.98, 6.49 | 5.07, 5.68, 5.02 |
| `write-80`, s/GB | 1.74, 1.84, 1.67 | 1.29, 1.43, 1.29 |
| `write-100` on tmpfs, s/GB | 0.36, 0.43, 0.40 | 0.29, 0.32, 0.28 |
| `write-0` on tmpfs, GB/s | 0.55, 1.29, 1.34 | 1.69, 1.64, 1.71 |
| `write-0`, GB/s | 0.92, 0.81, 0.84 | 0.99, 0.79, 0.90 |
| `stream-0`, GB/s | 0.77, 0.71, 0.73 | 0.80, 0.72, 0.73 |
| `write-80`, GB/s | 2.58, 2.86, 3.18 | 1.85, 2.50, 2.36 |

The last row is worse. It writes about 12 GB, where the disk's slow phases begin (026), and with larger groups and
batches it gave 3.15, 1.85 and 3.06. These runs cannot tell that from a regression. So the final code was compared with
commit 9f32370 on an idle 8-core machine, with less data. This includes the new chunk index and the host's changes:

| | Before | After |
|---|---|---|
| `write-80`, GB/s | 2.13, 2.11, 1.83 | 3.10, 3.17, 2.51 |
| `write-80`, s/GB | 1.41, 1.38, 1.48 | 0.90, 0.84, 0.95 |
| `write-0`, GB/s | 0.78, 0.62, 0.76 | 0.88, 0.63, 0.76 |
| `write-0`, s/GB | 5.11, 6.20, 5.10 | 3.08, 3.86, 3.40 |

On tmpfs, with 32 cores at a load average of 13 to 24, the same pair gave 1.07, 1.14 and 1.22 GB/s before and 1.45,
1.69 and 0.65 after. The slow run had normal CPU time and is not explained. fio writes 7.9 to 11.3 GB/s there with 12
jobs, so three replicas and the journal allow 2.0 to 2.8 GB/s.

The roofline of 1.9 s/GB assumed warm caches. As measured here, the work that no design avoids is already
2.4 to 2.5: cipher 0.8, sending 0.6, receiving 0.5, hash and checksum 0.3, and disk submission 0.3. The same code costs
about 3.9 on 8 saturated cores and 5.0 on 32 mostly idle ones. The rest is flat: no function of ours exceeds 0.05.
tmpfs adds 2.3, for allocating and filling its pages.
