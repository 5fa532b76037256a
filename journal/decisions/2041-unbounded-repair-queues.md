# 2041: Unbounded repair queues stop a saturated pool

## The run

The fourth question of [2040](2040-scale-on-separate-machines.md), with d6ff7599 on 80 machines that had 2 vCPUs, 8 GiB of memory and 24 GB of free disk:

```sh
bench/large_pool.py chunks --count 1050000000 --sizes 1 --sample 10000000 --node-memory 4GiB --directory-items 131072 --streams 2 --gc-seconds 15
```

One node shared a single core with a busy loop. Most others were saturated too, by the load and by steal time, so the run is harsher than the question.

| Minutes | Million chunks | Million queued repairs | Event |
|---|---|---|---|
| 3.5 | 278 | 170 | 26 nodes are marked as slow, which is the limit of a third. One of them has repaired 57,000 of its 5 million. |
| 10 | 624 | Over 250 | Writers get `ENOSPC`. The benchmark then kills the node beside each failed writer. |
| 14 | 624 | 305 | Two minutes after a restart of all nodes, with no writers and no busy loop |
| 23 | 624 | 137 | 26 nodes are still marked. `fsck` has run for 6 minutes. The run is ended. |

No data was read back, and no check finished, so this run says nothing about losses.

| Disk use after the error, GB | Key-value store | Containers | Free |
|---|---|---|---|
| A typical node | 4.5 | 2.6 | 14 |
| The node beside the busy loop | 13.6 | 0.12 | 8.2 |
| The fullest node, which had no busy loop | 15.0 | 0.32 | 5.9 |

The fullest node's RocksDB had stopped writes twice. Its backlog of compactions counts as workspace, so it was probably the node that refused the writes. After the restart, one of the two reported no space for a moment.

## Cause

[166](166-lagging-replicas.md) slowed writers to the rate of a late follower. Marks, and the bypass of [1661](1661-late-followers.md), end that on purpose, so that one slow node does not set the pace.
Nothing replaces it as a limit. A marked node still applies every entry, adds a row to its repair queue for each chunk that it misses, and repairs one short batch at a time. That is more work for a node that lacks
processor time, although it saves a slow link or disk. With 32-byte chunks nearly all work is of that kind. With 64 KiB chunks the rows matter far less, but the debt also grows for as long as the overload lasts.

Release 0.1.0 stored 19 million chunks for each such machine, with one intervention ([154](154-counting-and-fsck-at-scale.md)). This run stopped at 7.8 million. It has five voters, whose indexes and file maps take more of the disks.

The slow recovery looked like a livelock, but the queues did shrink, by 15 to 40 million a minute. A profile of one node, restarted with a newer build, had 67% of its time in the reconciliation
that precedes any repair: one RocksDB lookup for each absent chunk. GC epochs advanced during `fsck`, so it had lost its hold on them, probably in changes of the control leader.

## Options, none built

| Option | Assessment |
|---|---|
| End a mark once the node's queue passes a limit | A node that is really slow then sets the pace, and commits take over 10 s. |
| Slow the admission of uploads gradually, as a holder's queue grows | It keeps both promises, but is no small change. It must exempt a wiped or new node, whose queue is long through no fault of the writers. |
| Move replicas away from a node that stays marked, as a coded pool does | It bounds the debt of one slow node, but not of a saturated pool. |
| Record missed chunks as ranges of the log | It removes the rows and their compaction, but not the debt. |

A repetition on more machines would have passed a billion by having more disk, with the same queues. A run in which only one node is saturated was not made.
