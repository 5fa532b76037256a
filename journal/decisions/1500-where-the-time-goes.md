# 1500: Where the main job's time goes at full size

## Question for separate machines

One machine cannot answer these, because its 32 cores are the limit for 24 nodes and 800 mounts alike:

1. With 800 mounts on 24 nodes, how far is the main job from the limit of the same machines and network?
2. Do the nodes compute, send, write or wait, and which hosts finish last?

The smallest set that answers them has the customer's counts: 24 node machines, and 800 mounts, eight to a machine.

## Method

24 nodes had 8 vCPUs and one virtual disk each, in three racks, with 768 chunk shards and 192 metadata shards. 100 host machines had 4 vCPUs
and eight mounts each, with journals of 256 MiB. The round trip was 2 ms. The network runs through tunnels that use the machines' own cores.
The machines share their hypervisors: a node's steal time was 1% to 59%, and changed between runs. So the counts are the customer's, but the
bandwidth is about a thirtieth of the customer's. Each figure is from one run.

Each mount wrote incompressible files of 32 MiB, and another mount verified every byte (`bench/multi_machine.py write --timeline-file`).
`bench/machine_sampler.py` read each machine's counters once a second, and `bench/time_breakdown.py` combined them.

**The limit** is measured by `bench/bare_replication.py` on the same machines: TCP to one node, forwarding to two more, and `fdatasync` on all
three, with no hash, cipher or index. It stored 1.99 GB/s, when each node took as much as it could. The slowest chain of three nodes took 0.034 GB/s, and the
fastest 0.124. Hash placement gives every node the same share, so its own limit is 24 times the slowest, 0.82 GB/s. The table divides the new bytes by each rate.

## Before the speed work (f91fa960)

| | 0% duplicates | 50% | 80% |
|---|---|---|---|
| Logical GB; new GB | 53.7; 53.7 | 53.5; 26.7 | 115.2; about 23 |
| **Time until all is committed** | **67.6 s** | **41.8 s** | **44.5 s** |
| Committed GB/s | 0.79 | 1.28 | 2.59 |
| **Limit**, with any placement; with equal shares | **27 s**; 65 s | **13.4 s**; 33 s | **11.6 s**; 28 s |
| Time over the first limit | 2.5 | 3.1 | 3.8 |
| Writing and `fsync`: half of the mounts, 90%, the last | 63.5, 65.8, 67.3 s | 36.0, 41.2, 41.7 s | 40.2, 43.1, 44.2 s |
| Visible on another mount: the same | 64.8, 66.4, 67.6 s | 36.9, 41.4, 41.8 s | 41.5, 43.4, 44.5 s |
| Reading and verifying: the same | 5.1, 5.6, 9.6 s | 5.5, 6.5, 7.8 s | 7.2, 8.6, 10.8 s |
| One file's writes: median, 99% | 31, 39 s | 17, 36 s | 7.4, 30 s |
| One `fsync`: median, 99% | 4.8, 43 ms | 8.5, 60 ms | 10, 90 ms |
| From `fsync` to visibility: median, 99%, the last | 1.8, 4.0, 5.2 s | 1.1, 6.0, **16.8 s** | 0.5, 7.7, **13.5 s** |
| Nodes until 90%: computing in hivefs; in the kernel and tunnels | 17%; 19% | 14%; 17% | 20%; 19% |
| Waiting for the disk; stolen; idle | 7%; 15%; 42% | 4%; 24%; 41% | 6%; 16%; 39% |
| A node receives; sends, MB/s | 124; 89 | 94; 67 | 101; 78 |
| A node's disk is busy; writes; **reads**, MB/s | 72%; 134; **890** | 61%; 104; **422** | 71%; 140; **732** |
| Offers that wait in a node: mean, the worst node | 97, 652 | 124, 735 | 249, 1,410 |
| An Upload's time in its node, mean | 144 ms | 176 ms | 185 ms |
| Hosts until 90%: computing; stolen; idle | 8%; 10%; 82% | 9%; 12%; 79% | 11%; 14%; 74% |
| Leader changes | 535 | 323 | 722 |

In the 50% and 80% runs a mount started no file after 38 s, which shortens their tails; the first run's leader changes include its `gc --wait`.
After that run `fsck --deep` was clean, but `gc --wait` took 97 s and `fsck --deep` 79 s.

## What it shows

**The machines mostly wait.** The commit phase has no tail: the last 10% of the mounts were spread over about half of the host machines, and ended within 1.2 s.
Only reading has one. There the machines of the last 10% had 26% steal time against 11%, in the first run.

1. **All hosts wait for the credits of one or two leaders.** An Upload took five times the credits' target of 30 ms, which leaves a window at its minimum of 12 MiB.
   In the first run one leader had 633 waiting Offers, and eleven had under 22. A host's batch needs all leaders.
2. **The nodes read up to seven times what they wrote.** While a holder is marked as slow, the extra voters keep copies. In each pass they had all holders read those
   copies, and could drop none, because the slow holder lacked them (1501).
3. **Nearly every chunk travels alone.** An Upload had one chunk on average, and a GB took 190,000 Raft messages.
4. **Slow marks come and go.** There were 38 in eight minutes, and each moves the 40 leaderships of a node away and back.
5. **Six of 5,025 files missed the promised 10 s** until they were visible.

## Second question for separate machines

Do the changes of 1501, 1502 and 13xx end those waits, on the same machines as the old program? What do fewer shards and erasure coding gain there?

## After the first changes (d340f091)

New machines of the same sizes; their bare path stored 2.05 GB/s, and 1.37 at the pace of the slowest chain. The six runs followed each other within ten minutes, each
pool starting empty. In the 0% runs, machines that had finished started to read 65 s or more after the start, so the last part of those runs overlaps with reads.

| | 0%: f91fa960 | d340f091 | With 96 chunk shards | With those and 4+2 | 80%: f91fa960 | d340f091 |
|---|---|---|---|---|---|---|
| Logical GB | 46.7 | 53.4 | 51.4 | 53.6 | 132.0 | 122.4 |
| **Time** | **103.6 s** | **83.1 s** | **76.4 s** | **73.3 s** | **39.6 s** | **41.2 s** |
| Committed GB/s | 0.45 | 0.64 | 0.67 | 0.73 | 3.34 | 2.97 |
| **Limit**, with any placement; with equal shares | 23; 34 s | 26; 39 s | 25; 38 s | Not measured | 13; 19 s | 12; 18 s |
| Time over the first limit | 4.5 | 3.2 | 3.0 | | 3.1 | 3.4 |
| Visible: half of the mounts, 90%, the last, s | 93, 100, 104 | 70, 78, 83 | 67, 73, 76 | 64, 69, 73 | 37, 39, 40 | 39, 41, 41 |
| Reading: the same | 9.0, 10.9, 11.7 | 12.7, 15.7, 17.4 | 9.1, 11.6, 12.7 | 9.3, 11.2, 13.0 | 11.2, 12.5, 14.1 | 11.3, 12.3, 14.7 |
| `fsync`: median, 99%, ms | 4.9, 27 | 4.7, 28 | 4.7, 29 | 4.5, 26 | 12, 53 | 14, 88 |
| Visibility: median, 99%, the last, s | 2.4, 8.1, 24 | 2.4, 5.8, 13 | 2.7, 5.1, 18 | 2.3, 8.7, 25 | 0.5, 8.7, 17 | 0.9, 12.7, 15 |
| Files over 10 s | 6 | 1 | 1 | 15 | 2 | **309** |
| Nodes: computing in hivefs; in the kernel and tunnels | 16%; 20% | 11%; 20% | 8%; 19% | 10%; 22% | 21%; 22% | 13%; 20% |
| Waiting for the disk; stolen; idle | 4; 13; 47% | 2; 12; 54% | 2; 7; 64% | 2; 8; 58% | 6; 9; 41% | 2; 9; 56% |
| A node receives; sends, MB/s | 73; 59 | 100; 80 | 96; 78 | 93; 70 | 107; 78 | 96; 70 |
| Its disk writes; reads, MB/s | 83; 562 | 107; **30** | 104; 15 | 82; 11 | 124; 919 | 106; **38** |
| Waiting Offers: mean, the worst node | 65, 967 | 77, 1,090 | 74, 1,190 | 75, 1,140 | 182, 1,710 | 149, 1,370 |
| Hosts idle | 87% | 91% | 94% | 93% | 85% | 81% |

The needless reads are gone, and hivefs uses a third less CPU time or better. **The rate has not followed**: it is higher at 0%, lower at 80%, and both differences
are within what the choice of the slowest machine causes. Neither fewer shards nor half the disk bytes changed much. The job takes three times the limit, against the aim of two.

## What stands in the way

**One leader sets the pace of all 800 hosts.** In each 0% run that was examined node by node, one node had about 1,150 waiting Offers and 190 to 230 Uploads in flight, which
is its whole window of 12 MiB, for 360 to 490 ms each. The other unmarked leaders had 12 to 140 waiting Offers, and needed 35 to 130 ms. That node was one of the slower ones
(11% to 23% steal time), but not four times as slow as the median, so it had no mark. It was a different one from run to run.

The 309 late files have the same cause. For 18 s one leader's queue grew to over 3,000 Offers while the other nodes ran dry, until that node was marked. No host failed a call,
and every byte was verified, but the promise of 10 s does not hold at this overload, before or after.

| Next step | Why it should work |
|---|---|
| Move leaderships away from the node with the longest wait for credits, a few at a time | A node that leads none of its shards carries three fifths of the bytes, and keeps all copies. Today it leads all or, once marked, none. |
| Count that wait as evidence for a mark | Probes bypass the queue on purpose, so they took 18 s to find this node. |
| Give a marked holder's bytes to one extra voter, not both | With three marked nodes the pool received 3.7 bytes for each new one. |
| Weight placement by speed | Equal shares alone cost a factor of 1.5 to 2.4 on these machines. On equal servers they cost nothing. |
