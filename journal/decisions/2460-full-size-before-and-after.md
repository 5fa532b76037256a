# 2460: The main job at full size, before and after the work on its limits

## Questions for separate machines

One machine cannot answer these, because its 32 cores limit the 24 nodes and the 800 mounts alike.

1. Where does the time go with 800 mounts on 24 nodes, until the pool has settled?
2. Why do single files take 6 to 10 s to become visible, while 99% take under 4.5?
3. Afterwards, with the old and the new program in turn: do the changes gain there, also while a node fails, and when 300 hosts replay full journals?

The smallest set with those counts has 24 node machines with 8 vCPUs, and 32 host machines with 4 vCPUs. A trial of the scripts used three nodes and two host machines.

4. Does a pool now pass a billion chunks with one saturated node, and no operator? That takes about 1 TB of disk, so the smallest set is that of [2041](2041-unbounded-repair-queues.md): 80 machines with 2 vCPUs.

## Method

The pool had three racks, 768 chunk shards, 192 metadata shards and three replicas. Each host machine had 25 mounts on Linux 7.3, and the round trip was 2 ms. The network runs through tunnels that use the machines' cores.
Each mount wrote 32 MiB of new data in two files, or 160 MiB at 80% duplicates in five; either way 26.9 GB are new. `gc --wait` ran once all files were visible, and then another mount verified every byte.

**The limit** is 26.9 GB over the rate of `bench/bare_replication.py`, measured once on each set of machines. It lets a fast node take more than its share. "Before" is 4814538e. "After" is 7bae9ce0, except that the first
run also had an RPC change that was withdrawn, and in the second one host machine ran the old program.

## Before, on quiet machines (limit 9.7 s; 14.8 s with equal shares)

| | 0% duplicates | 80% |
|---|---|---|
| **Time until all is visible; over the limit** | **14.1 s; 1.45** | **16.3 s; 1.67** |
| **Until `gc --wait` returns; over the limit** | **26.9 s; 2.8** | **21.3 s; 2.2** |
| Written and synced: half of the mounts, 90%, the last, s | 12.6, 13.7, 14.1 | 14.8, 15.6, 16.2 |
| Visible: the same | 13.4, 13.9, 14.1 | 15.1, 15.7, 16.3 |
| Read and verified: the same | 3.0, 3.9, 10.3 | 8.7, 10.8, 13.4 |
| `fsync`: median, 99%, ms | 6.6, 26 | 7.2, 54 |
| Visibility: median, 99%, the last, s | 0.9, 2.7, 3.3 | 0.3, 2.7, 4.0 |
| Nodes until 90%: in hivefs; other computing; disk; stolen; idle | 15; 23; 2; 9; 51% | 18; 23; 2; 11; 46% |
| A node receives; sends, MB/s | 251; 170 | 225; 152 |
| Waiting Offers: mean, the worst node | 150, 413 | 136, 716 |
| Hosts idle | 60% | 47% |

The commit has no tail. The hosts wait for the credits of one or two leaders with 30% steal time ([2461](2461-slowest-files.md)). Repairs ran at 150 MB/s in the idle pool, which was 11 of the 13 s of settling at 0%.
With a node stopped after a third of the 0% run, the job took 15.1 s, and the longest lag was 2.9 s. With a node killed at 80%, they were 19.2 and 4.8 s.

## Before and after in turn, on noisy machines (limit 10.8 s; 31 s with equal shares)

Columns are in the order of the runs. The worst node had 43% to 63% steal time.

| | 0%: after | Before | After | 80%: after | Before | After | Before |
|---|---|---|---|---|---|---|---|
| **Time until all is visible, s** | **17.4** | 22.0 | **20.7** | **24.1** | 20.1 | **47.5** | 26.9 |
| Over the limit | 1.6 | 2.0 | 1.9 | 2.2 | 1.9 | 4.4 | 2.5 |
| **Until `gc --wait` returns, s** | **24.1** | 57.2 | **40.3** | **52.0** | 138.0 | | |
| Over the limit | 2.2 | 5.3 | 3.7 | 4.8 | 12.8 | | |
| Written and synced: half, 90%, the last, s | 15.4, 16.8, 17.3 | 20.1, 21.3, 21.8 | 17.1, 18.8, 20.5 | 19.8, 21.2, 23.5 | 17.8, 18.9, 20.0 | 18.9, 24.1, 47.4 | 19.2, 20.9, 26.8 |
| Visible: the same | 16.3, 17.2, 17.4 | 21.1, 21.7, 22.0 | 18.1, 19.4, 20.6 | 20.1, 21.4, 24.0 | 18.3, 19.1, 20.1 | 19.5, 24.5, 47.5 | 19.8, 21.1, 26.9 |
| Read and verified: the same | 3.2, 4.4, 7.0 | 3.3, 4.6, 15.6 | 3.2, 4.8, 8.9 | 9.1, 11.4, 17.9 | 9.7, 12.3, 21.4 | 9.7, 12.1, 14.0 | 9.0, 10.7, 18.2 |
| `fsync`: median, 99%, ms | 7, 32 | 6, 67 | 7, 101 | 13, 89 | 10, 75 | 12, 140 | 8, 136 |
| Visibility: median, 99%, the last, s | 1.1, 3.0, 3.1 | 1.2, 3.2, 4.1 | 1.2, 3.1, 3.7 | 0.3, 3.3, 4.7 | 0.4, 3.0, 4.1 | 0.4, 4.4, 5.8 | 0.4, 3.5, 5.4 |
| Nodes until 90%: in hivefs; other; disk; stolen; idle, % | 15; 20; 2; 13; 49 | 14; 19; 2; 15; 50 | 14; 19; 2; 18; 47 | 17; 19; 3; 15; 45 | 17; 20; 2; 14; 46 | 14; 19; 2; 14; 50 | 17; 19; 2; 15; 47 |
| A node receives, MB/s | 211 | 173 | 185 | 173 | 190 | 145 | 173 |
| Hosts idle, % | 61 | 57 | 52 | 41 | 43 | 48 | 48 |
| Changes of leader | 241 | 816 | 260 | 366 | 480 | 164 | 490 |

**Why the last were last.** In the run of 47.5 s, one host machine waited for its disk for up to 84% of the time; the next slowest ended after 25.5 s. In that of 26.9 s, one host machine had 37% steal time.
With a node killed at 80%, the new program took 38.5 s, the median machine 29 s, and the longest lag was 5.5 s. `fsck --deep` was clean in the four runs that had it, two of each program.

An intermediate build, with the first versions of the changes, ran on a third set with a limit of 14.3 s:

| | Before | Intermediate |
|---|---|---|
| 0%: visible; settled, s | 19.2; 99.8 | 19.0; 24.8 |
| 300 full journals, limit 11.7 s: the longest replay, s | 21.3 | 21.6 |
| Its bystanders' p99 before and during, ms: reads; visibility | 29, 146; 110, 991 | 63, 152; 205, 1,184 |

On the quiet machines the old program replayed those journals in 13.2 s, against a limit of 8.0. With [imitated steal time](2461-slowest-files.md) at 80%, the old program took 45.8 s and settled after 77.5.
The intermediate build took 47.5 and 61.2 s on the slower set, with a longest lag of 9.0 s. Its limit on debts was then loosened, and that case was not repeated.

**Settling gained a factor of 1.4 to 4. The job itself gained at most a fifth at 0%, and nothing at 80%.** There it may have lost: the limit on debts slowed uploads by 6% to 18% late in four runs, and a sole writer uses the page cache again
([2421](../bugs/2421-sole-writer-detaches-a-pinned-page.md)). Two pairs cannot separate that from the noise.

## A billion chunks

The intermediate build ran the command of 2041, with the default `dead_node_timeout`, and with three quarters of one node's two cores taken away.

| Minutes | Million chunks | Million queued repairs | Event |
|---|---|---|---|
| 5 | 315 | 140 | 20 to 26 nodes are marked. |
| 12 | 616 | 171 | The queue has been level for 7 minutes. Other machines then leave the network, which cuts links for a minute. |
| 17 | 786 | 397 | |
| 29 | 1,070 | 536 at most | The writers end, with no error and no operator. A node's memory peaked at 2.4 GiB of 4. |
| 44 | 1,070 | 39 | Nine moves still run. The fullest disk has 8 GB free. The run is ended. |

Other hosts read 31 million of the chunks back without an error. No `fsck` ran. **The queue did not stay level**, although it includes the copies of 70 moves' targets. A node that misses polls loses its limit ([2300](../decisions/2300-bounded-copy-debt.md)).

## What stands in the way

- **Equal shares.** Hashes give every node the same share, so the slowest node's chain sets a limit of 1.5 to 2.8 times the one above. Only the bypass of late followers beats that, and it leaves the debt that settling must pay.
- **The tunnels.** With all queues full a node received 280 MB/s, against 345 on the bare path. That alone is 1.23.
- **A storm without spare time** is the same write path, so scheduling it cannot help.
