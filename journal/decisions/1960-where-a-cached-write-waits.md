# Where the main job loses against the null server

## Problem

Four cached streams to a server that discards the data reach 6.5 GB/s, or 645 µs for each MiB. `write-80` needed about 970 ([1700](1700-limit-of-cached-writers.md)).

## Measurement

An idle machine with 32 EPYC vCPUs and Linux 6.18; `fuse_roofline` gave 6.50 there. The mount timed each write of 1 MiB. Cells give the median and the mean in µs, for two runs
with 2.5 GiB in each stream. The caller's time is from one reply to the start of the next read, so it includes both wakeups and any other callback of the loop.

| Row | GB/s | Caller | The kernel's copy in `readv` | Handler, throttle and reply | `fsync` of 256 MiB, ms |
|---|---|---|---|---|---|
| `stream-100`, one run | 1.74 | 371/420 | 143/141 | 34/63 | 6 |
| `write-80` | 4.20, 4.34 | 558/592, 535/573 | 197/240, 188/228 | 52/89, 49/82 | 12, 12 |
| `write-50` | 3.34, 3.50 | 656/728, 635/689 | 242/290, 233/279 | 61/115, 61/115 | 14, 14 |
| `write-0` | 2.19, 2.35 | 890/1,019, 827/953 | 324/367, 312/357 | 93/331, 87/300 | 29, 26 |

**Most of the difference is the same kernel work, running slower.** At 80% the caller and the copy take 800 to 830 µs, more than the null server's whole write. Both slow down by about the
same factor as the machine's load rises: by 1.4 at 80%, 1.7 at 50%, and 2.3 at 0%. That is why `write-50` stays below `write-80` although hardly any write is throttled.
We attribute it to shared cores, caches and memory bandwidth; the virtual machine shows no topology, and we read no hardware counters.

Without any handler, throttle or `fsync`, `write-80` would reach 5.0 to 5.2 GB/s here. So 5.85 needs less work in all processes of the machine, or separate machines.

## Options

The same runs, in GB/s. Equal runs differ by about 3%. The variants are in the commit "Add the script of the trials".

| Variant | `write-80` | `write-50` | `write-0` | Remark |
|---|---|---|---|---|
| None | 4.20, 4.34 | 3.34, 3.50 | 2.19, 2.35 | |
| **Paced journal writes in a flush** | 4.28, 4.61 | 3.33, 3.49 | 2.27, 2.38 | `fsync` took 11 and 9 ms at 80%, and 34 and 30 at 0%. |
| Those and batches of 8 MiB | 4.36, 4.45 | | | |
| The loop runs no other callback while a write is due | 4.30, 4.43 | | | The caller's mean fell by 4 and 7 µs, where we had expected 60. |
| That, with continuous polling | 4.43, 4.42 | | | 5% and 9% more host CPU time |
| That loop, and the [relay](145-reply-relay.md) writes the reply | 4.16, 4.39 | | | 10% more host CPU time |
| And the relay reads the request, on the caller's processor | 4.44, 4.25 | | | The copy was no faster. `stream-100` fell to 1.62. |
| And no buffer is warmed | 4.36, 4.49 | | | |
| Polling at any load | | 3.28, 3.49 | | |
| A first window of 32 MiB, a pipeline of 96, and no delayed uploads | 4.41, 4.52 | 3.43, 3.57 | 2.33, 2.39 | A thousand hosts could not all use that window. |

## Decision

Only the pacing was kept. A flush had appended all unconfirmed chunks at once, also the duplicates that waited for their batch. It now sends that batch at once, and keeps 4 MiB of journal writes
in flight, so that later records lose the chunks that the hive confirms meanwhile. In the simulator a flush of duplicates journals 7.5 MB instead of 14.9. Its gain in the rate is within the noise.
