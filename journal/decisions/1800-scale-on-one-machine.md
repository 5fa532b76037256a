# 1800: Scale on one machine

The machine has 32 cores, and other work ran beside each of these runs, at a load average of 35 to 150. They are single runs of bf71878e unless stated, so
they show what breaks, and not how fast it can be. Each ended with a clean `fsck --deep`.

| Scenario | Three replicas | 4+2 |
|---|---|---|
| 1,000 mounts on 24 nodes: longest visibility lag; a host's and a node's peak MiB | 1.2 s; 49; 141 | 0.9 s; 56; 151 |
| 100 mounts on 96 nodes: the same | 0.4 s; 70; 64 | 0.5 s; 86; 74 |
| Replay of 300 hosts: the longest | 4.9 s | 5.0 s |
| 500 other hosts' p99 during it, over their p99 before: `fsync`; read; visibility | 1.3; 2.5; 6.5 | 1.5; 6.8; 9.4 |

A storm with 240 metadata shards, as `init` creates for 24 nodes, also replayed within 5 s, with no election.

## The hot directory took 750 files a second

Release 0.1.0 had reached 3,700 to 4,500 with 800 hosts. We first suspected the hidden entries of 1381, because each rewrites its journal's row. That was wrong: the hosts published
at 4,000 a second, and then needed 10 to 25 s for their `drain`.

The benchmark's hosts shared one credential. Journals of one host name watch each other ([397](../bugs/397-new-journal-hid-an-earlier-one.md)), so each `drain` sent `ListOtherMounts` to
all 48 shards. Each of those calls decoded the rows of all journals, and searched the owner index for each. That is cubic in hosts and shards, and it blocked the leaders' loops:
`RenewLease` took a second. Every registration scanned those rows too, also with distinct names.

| 400 hosts | Files/s | Node CPU ms for each file |
|---|---|---|
| Before, four runs of two phases | 615 to 1,754 | 2.8 to 7.8 |
| An index of journals by host name in memory, and a search that skips journals without ownerships | 807, 1,580 | 2.2, 3.5 |
| And a name for each host | 4,707, 5,457 | 1.0, 1.4 |

What remains with a shared name is a ping from the hot shard to each other journal that owns a file, for each `drain`. Only that tells a running mount from a lost one.
With distinct names the leader's profile is flat: system calls 31%, applying entries 20%, and RocksDB's reads 9%. Its thread used about 90 µs for each file.

## An hour of faults at 85% full

`bench/soak.py` ran twice at once, on a build near 5e157f98, which had no automatic splits yet: 8 nodes of 1 GiB and 6 hosts, each writing at most 2 MiB/s, with the default GC interval. The live data filled 85% of the available space.
The figures are medians of the fifth and the last tenth of the hour, for the largest of the processes that never restart.

| | Three replicas | 4+2 |
|---|---|---|
| Faults and snapshots; GB written; files verified on another host | 447; 40; 85,151 | 439; 40; 87,108 |
| A node's memory, MiB, with a limit of 1,024 | 414, 422 | 387, 432 |
| A host's | 182, 204 | 185, 207 |
| A node's descriptors, of which about 100 belong to the fault injection | 295, 306 | 346, 346 |
| Its Raft log; its key-value store, MiB | 40, 40; 25, 13 | 40, 40; 31, 22 |
| Queued repairs | 0, 0 | 0, 0 |
| `ENOSPC` | 17 | 0 |
| One publication, overwrite or verification: p99; the longest | 0.10; 8.0 s | 0.10; 8.5 s |

A fault lasts up to 8 s, which explains the longest steps. Both pools ended with a clean `fsck --deep`. Logs, queues and descriptors level off. **Memory still rose** in the second half, by 22 MiB on a host and by 8 and 45 MiB
on the nodes. Caches that are still filling would explain that, but an hour does not show it.

Two mistakes were the benchmark's own. It first aimed at 85% of the capacity, which on such small nodes exceeds the available space. And a child process that inherited a file of a paused mount waited to close it, and so never resumed that mount.
