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
