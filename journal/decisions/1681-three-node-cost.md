# Why three nodes cost more on 32 idle cores

## Problem

Journal 1325 suspected that the 7.7 s/GB of three nodes came from bytes that cross cores, and proposed one core for a
connection's read, cipher and disk write. We measured that and other variants before building it.

## Measurements

An idle virtual machine with 32 AMD Zen 3 processors. Four mounts each wrote 1 GiB of new data in files of 64 MiB, to tmpfs.
The variants were temporary switches, and ran in turn. CPU times are s/GB.

| Variant | Nodes | Hosts, unchanged | GB/s |
|---|---|---|---|
| None | 7.60, 7.67, 7.76 | 3.28, 3.38, 3.43 | 2.02, 2.03, 2.03 |
| Hashing on the shard's loop | 7.45, 7.68, 7.26 | 3.20, 3.41, 3.15 | 2.12, 1.99, 2.13 |
| Container writes on the writer's loop | 6.37, 6.42, 6.30 | 2.91, 2.88, 2.73 | 1.37, 1.36, 1.40 |
| Both, and no separate network loops | 6.23, 6.30, 6.03 | 2.76, 2.71, 2.70 | 1.13, 1.16, 1.23 |
| One loop that does everything | 4.67 | 2.57 | 0.63 |
| No separate network loops | 7.34 | 3.31 | 2.02 |
| Socket buffers of 64 KiB instead of 256 | 7.70, 7.81, 7.65 | 3.18, 3.20, 3.21 | 2.11, 1.96, 2.11 |
| Of 1 MiB | 7.64 | 3.39 | 1.93 |
| `TCP_NOTSENT_LOWAT` of 4 MiB instead of 512 KiB | 7.36, 7.44, 7.72 | 3.15, 3.18, 3.37 | 2.14, 2.14, 2.06 |
| Each node on its own 8 processors | 7.30, 7.39, 7.40 | 3.20, 3.22, 3.18 | 2.14, 2.10, 2.16 |
| All nodes on the same 8 | 6.03 | 2.86 | 1.26 |
| tmpfs mounted with `huge=always` | 6.57, 6.85 | 3.21, 3.35 | 2.23, 2.15 |

A bare append to tmpfs cost 0.43 to 0.58 s/GB, with 1 to 12 threads, from the cache or from memory, with or without `fallocate`.

## What they show

- **The guess was wrong.** Every variant of the code that lowers the nodes' cost also lowers the rate, and the cost of the unchanged hosts falls by
  about the same share. So most of that gain belongs to the lighter load. The likely cause is that the 32 processors are
  hyperthreads, which the guest cannot see. Only the single loop gains more than its hosts do, at a third of the rate.
- **The main job is bound by CPU time.** At 2 GB/s the nodes and the mounts alone keep 22 of 32 processors busy.
- The profile of the fourth row has the cipher at 1.9 s/GB ([1680](1680-vaes-cipher.md)), the hash and the checksum at 0.42, the socket copies at 0.58,
  and the copy into tmpfs at 0.40. On four Intel cores, tmpfs is 35% of the profile, TCP 20%, the cipher 19% and the hashes 8%.

## Decision

The threads stay as they are. The nodes do not ask tmpfs for huge pages either: that would improve the benchmark and no real pool.
