# A few follower sets for each leader

## Problem

With 24 nodes and 768 shards, new data costs the nodes 10.4 CPU s/GB, against 7.1 with three nodes. The target was 0.7 of that, and 0.9 with three nodes. A leader's 32 shards have 22 different
followers, so the entries of one tick share few socket writes and wakeups. **We built follower sets, and rejected them. Both targets are missed.**

## The design

Commit 7e670d44 has it, with the simulated measurements as tests; the next commit removes it. A new pool places only S shards for each leader, with the usual placer, and repeats their voters over
the other chunk shards. So racks, extra voters and coded positions need no further rule, children of a split stay in their set, and existing pools move nothing. Later moves would slowly dissolve the sets.

| Sets for each leader | Unlimited, as today | 4 | 2 | 1 |
|---|---|---|---|---|
| A leader's followers that hold bytes, mean | 22.4 | 7.9 | 4.0 | 2.0 |
| Nodes that share data with one node | 23.0 | 20.4 | 11.1 | 5.8 |
| The most shards that a node shares with one other, mean | 9.5 | 17.7 | 24.0 | 40.0 |

## The gain

An idle 32-core Zen 3 machine with tmpfs. Four mounts wrote 1 GiB each after a warm-up of 256 MiB, through the functions of `bench/node_cost.py`. The variants alternated. Other tenants delayed the
machine's processors in the second runs of 2 sets and of 1.

| | 4814538e | Unlimited | 4 sets | 2 sets | 1 set |
|---|---|---|---|---|---|
| Node CPU s/GB | 26.4 (first use of the machine's memory), 10.42, 10.13 | 10.95, 10.48, 10.61 | 10.45, 10.32, 9.94 | 9.77, 9.56, 9.73 | 9.80, 10.57, 9.53 |
| GB/s | 0.61, 1.54, 1.56 | 1.46, 1.58, 1.51 | 1.48, 1.57, 1.58 | 1.55, 1.64, 1.63 | 1.53, 1.39, 1.58 |
| TCP segments for each GB, thousands | 154, 116, 117 | 117 | 103 | 96 | 91 |
| The nodes' context switches, thousands | 49, 22, 22 | 22 | 20 | 19 | 18 |

"Unlimited" differs from 4814538e only in ways that do not affect this processor, so their 3% difference shows the noise. Two sets save 6% to 8%. The number of Raft messages does not change: about 18,000 appends and
19,000 other messages for each GB. Three nodes need 70,000 segments, which are mostly the bytes themselves.

In one run on four busy cores, one set had saved 22%. Those nodes wrote a sixth as fast, and needed 40,000 appends in 27,000 socket writes for each GB, so there was more to merge.

## The costs

All figures here are simulated, in virtual time, with 24 nodes and 768 shards. A link's limit applies to the sum of both directions.

**Rebuilding a dead node** of a pool with 600 MiB, from the first move to the last. Each cell has three different nodes.

| Seconds | Unlimited | 4 sets | 2 sets | 1 set |
|---|---|---|---|---|
| Limited by a `repair_rate` of 256 KiB/s | 21.0, 19.0, 20.0 | 24.5, 20.0, 19.5 | 25.5, 22.0, 19.5 | 25.0, 23.0, 19.5 |
| Limited by links of 1 MiB/s | 24.9, 26.6, 25.3 | 33.3, 30.5, 50.2 | 36.9, 39.4, 46.9 | 62.0, 74.0, 62.7 |

We expected four sets to cost nothing, since 12 triples can pair a node with all 23 others. But the greedy placer repeats some pairs, and a repeated pair is the source of twice as many shards.

**The rate of saturated links**, which we had not expected to change. 24 hosts wrote through links of 6 MiB/s, whose limit is 28.8 MiB/s of new data. Each cell has three runs of 14 s.

| MiB/s | Unlimited | 2 sets |
|---|---|---|
| Healthy nodes with 16 MiB of memory | 25.5, 25.3, 25.5 | 21.9, 22.0, 21.0 |
| With 64 MiB | 23.9, 25.2, 24.5 | 20.0, 20.0, 19.2 |
| The same with one dead node | 22.5, 22.1, 23.6 | 17.7, 19.9, 16.9 |
| Healthy, and no follower ever counts as late | 25.1, 25.3, 25.8 | 20.9, 19.6, 20.1 |

The first guess was that leaders with four peers bypass too many of them as late. The last row refutes it. The cause is not established. A leader with few followers probably averages over
fewer queues, while a host's batch waits for the slowest leader. An earlier series, before a change to the balancing of leaders, had healthy, dead and slow nodes. Its means over seven runs were 21.9 unlimited, 21.1 with four sets and
20.2 with two.

## Decision

The placement stays as it is. A pool needs its full rate and a short rebuild exactly when its links or nodes are saturated, and there two sets lose more than the 7% that they save. Four sets save 2% to 3%, and still
lengthen a rebuild. Real links were not measured.

## Other attempts

Each was added to two sets (9.77, 9.56, 9.73 s/GB) in the same benchmark. The second run of each was disturbed.

| Change | Node CPU s/GB | Verdict |
|---|---|---|
| Write the Raft log on the loop if it is on tmpfs | 9.37, 10.20, 9.39; context switches fall from 19,000 to 13,000 | Only tmpfs gains, and this adds a second exception for it. Not kept. |
| Start a container write every 16 ms instead of 5 | 9.55, 10.33 | Within the noise; the counts do not change. |
| Let every upload wait up to 32 ms for a tick | 9.47, 10.61; 16,500 and 17,600 appends | At most 3%, and it would delay small files. |

The counts show that the remaining ideas have little to remove. With four sets, a GB took about 24,000 socket writes of the nodes:

| First frame of the write | Writes | Messages |
|---|---|---|
| Acknowledgements, and the metadata shards' Raft messages | 8,400 | 19,300 |
| Appends with chunk bytes | 5,700 | 18,000 with the next row |
| Commit notices, and entries for voters that hold no bytes | 400 | |
| Replies to Offers and Uploads | 4,700 | 26,000 |
| Heartbeats, progress frames and pings | 4,300 | |

What one turn of a loop sends to one peer already shares a write, over all groups. Since [1320](1320-deferred-messages.md), commit notices and index-only voters start 2% of the writes.

## What stands in the way

- **768 shards.** In a profile with two sets, user code took 50% of the nodes' time, sending 12%, receiving 9%, and `epoll_wait` 3%. Most of the rest was probably the writes to tmpfs. The cipher and the hashes are 15 of the 50 points, applying entries 5
  and RocksDB's writes 2. The remainder is spread over about 8,000 entries on five voters and 26,000 requests of hosts. The target needs 3.1 s/GB less, and the whole difference to three nodes is 3.3. So only one
  log entry and one request for all shards of a node could reach it. That is a new log format, and it requires the follower sets that this entry rejects.
- **Three nodes** have 840 appends for each GB, so messages do not matter. On Zen 5 with the [wider cipher](2380-512-bit-cipher.md), writes to tmpfs take 39%, socket calls 19%, the cipher 11%, page faults 8% and the hashes 5%.
