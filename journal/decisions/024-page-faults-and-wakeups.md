# Page faults and wakeups

## Problem

The first cluster spent about 10 CPU seconds on its three nodes per GB of new data. All figures here
come from `mount_benchmark` with 3 nodes and 2 hosts, on a 32-core virtual machine that other work
kept at a load of 30 to 90. Identical runs differ by up to 50%, so only large or countable effects show.

## Allocator

27% of the nodes' profile was page faults, nearly all in the aligned copy before a container write.
jemalloc returns an allocation of 8 MiB or more to the kernel at once, and freed memory in one thread's
arena is of no use to the other threads. Three alternating runs:

| jemalloc options | Node CPU s/GB | Mount's peak RSS, MiB |
|---|---|---|
| Defaults | 11.0, 9.7, 9.4 | 330, 355, 276 |
| `oversize_threshold:0` | 10.5, 9.3, 9.4 | 336, 336, 371 |
| The same and `narenas:1` | 9.2, 10.4, 10.4 | 217, 225, 244 |
| The same and `thp:always` instead | 10.4, 6.1, 9.1 | 456, 434, 444 |
| All three (chosen) | 9.1, 6.0, 5.9 | 199, 229, 263 |

The threshold alone, which was the first guess, gains almost nothing. With all three, and with other
changes made in the meantime, page faults are under 1% of the profile. Huge pages cost an idle mount
4.5 MiB and an idle node 9 MiB. One arena could become a contended lock with many busy loops; it has not
appeared in a profile.

## Wakeups

Publishing one 8 KiB file (create, write, fsync, rename) put the nodes' threads to sleep about 230
times. None of these remedies was kept:

| Attempt | Result |
|---|---|
| Poll for 20 to 60 µs before sleeping | One call at a time between two loops: 10,000 calls/s become 37,000 to 84,000, but 8,000 in the run in which the machine was busiest. On the cluster, 30 to 90% more node CPU per small file and no shorter latency. |
| Run a sleeping loop's callbacks on the posting thread (commit a3a3059) | 211,000 to 255,000 sleeps per 1,024 files become 150,000 to 159,000. CPU time and latency change by less than the noise, and a callback that blocks would stall two loops. |
| One loop per process | 77,000 to 83,000 sleeps and 23 to 44% less CPU per small file, but a node then has one core. Four loops gain nothing over sixteen. |
| `SO_RCVLOWAT` during a large message | 1.07, 1.17, 1.00 CPU s/GB in `transport_benchmark`, against 1.14, 0.91, 1.14. |
| `IORING_SETUP_COOP_TASKRUN` | No fewer sleeps. |
| CUBIC instead of the machine's BBR, to avoid pacing timers | 7.8, 6.8, 7.4 node CPU s/GB, against 7.0, 6.9, 6.4. |

The first two deserve another measurement on an idle machine.

## Where the time goes now

CPU seconds per GB of new data, for three nodes together, including one read of the data:

| Part | s/GB |
|---|---|
| Kernel TCP | 2.00 |
| AES-GCM | 1.28 |
| Our own code, with no function above 0.07 | 1.19 |
| Sleeping and waking | 0.98 |
| RocksDB | 0.91 |
| Disk I/O and its aligned copy | 0.72 |
| Hashes and checksums | 0.29 |
| Allocator, page faults and other calls | 0.33 |
| Total | 7.7 |
