# 2300: A bound for each node's debt of copies

## Problem

Marks and the bypass of late nodes let the pool accept chunks that a holder does not store, with no limit ([2041](2041-unbounded-repair-queues.md), [2301](../bugs/2301-slow-node-filled-the-pool.md)).

## Options

| Option | Verdict |
|---|---|
| The node counts the attachments that it misses, and reports that in `ChunkSpace` | Rejected on paper. A node that lacks processor time hides its debt in its unapplied log and in snapshots, and counts nothing. |
| At the limit, stop bypassing the node | Rejected on paper. The rate would fall fiftyfold at once, and the hosts' backlogs would take over 10 s. |
| Pace by the length of the repair queue | Rejected, as in [166](166-lagging-replicas.md): a wiped node would stall the writers. |
| Always move all replicas of a slow node | With three racks, its rack's other nodes fill early: at half of the capacity with six nodes. A node at half the rate would also lose all of its use. |
| **The control leader derives the debts from the reports that it polls anyway** | Built (`CopyDebts`). The shard's chunk count minus the holder's copies covers the queue, the log and snapshots alike. It needs one extension of the poll, and no feature level. |

`LongSlowNodes`, which served only coded pools, now serves both, and gives a node a number of hash prefixes instead of all or none.

`ReplicationPacer` stays. It reacts within a request, to an unmarked follower of a shard without extra voters, and so keeps that follower from missing chunks at all. The new limit acts only after seconds.

## What failed on the way

All in the simulator, with limited links.

| Observation | Cause and change |
|---|---|
| A coded pool stayed at 0.45 of its rate after the slow member had left. | All shards converted their whole copies at once, which made healthy members late, which caused more whole copies. Beside uploads a node now converts one shard at a time, in short batches: 0.75. |
| With six nodes, the slow node's rack partner was declared slow too, and then never returned the replicas: `ENOSPC` at 43%. | A node is now judged against its fair share and at 65% instead of 80%, since the peak rate is a maximum of noisy samples. Any node returns replicas. |
| A node that missed polls was replaced as dead, and the balancer then refilled it while it was still marked. | The balancer waits for marks to end, and a marked node's debt also grows across a silence. |
| With a longest wait of 5 s for an upload, the lag reached 9.98 s. | It is 4 s, and the lag 6.4 s. |

A coded pool without a spare node could not be paced at first, because a marked member received nothing, and so had no rate. It now gets fragments from half of the limit on.

Three more showed only with real processes.

| Observation | Cause and change |
|---|---|
| The moves away from two slow disks stopped all commits for over 10 s. | The targets' repair batches adapted only to the time of the fetch, and filled their disks' queues. They now also shrink after a slow write. The worst 10 s then kept 9% of the rate, with no backlog warning. |
| On 24 noisy machines the rate fell fourfold for 15 s, in a nearly empty pool. | Probably the limit of 5% of their small disks, which is 8 s of debt; the run had no log of the pacing. A debt may now also take a quarter of the fullest node's free space. The run was not repeated for this entry. |
| An independent tester's replay of a journal was paced past its 10 s, and `gc --wait` awaited a balancing move to a marked node. | Replays must lift the limit, and all plans must use the same marks. |

## Results

Single runs, on a busy machine or in virtual time. None is a comparison with the earlier code on a quiet machine. The share is the healthy pool's rate times the fraction of healthy nodes.

| Pool and fault | Fraction of the share | Debt |
|---|---|---|
| `bench/lasting_slow_nodes.py --nodes 10 --racks 5 --slow-nodes 2 --disk-kib 4096 --seconds 200`: two disks at a tenth | 0.92 in the last 100 s; 0.4 during the 50 s of moves | None after the moves; nodes stay under 90 MiB |
| Simulated before the last changes, 12 nodes in 6 racks, two links at half, 10 minutes | 0.92 to 1.05 after 80 s; 0.8 to 0.9 before | Under 500 chunks after 60 s |
| The same with two links at a fiftieth, 2 minutes | 0.75 to 1.03 | Under 1,000 chunks |
| Simulated 4+2, 12 nodes in 12 racks, one link at a tenth, 2 minutes | 0.73 to 0.88 after 60 s; 0.5 to 0.8 before | Under 1,000 whole copies after 60 s |
| Simulated, 3 nodes, one link at a tenth | The slow node's rate from 50 s on, with a lag under 6.2 s | Grows by 3% a minute, because uploads wait 4 s at most |

## Misses

- **Tiny chunks beside a node that lacks processor time.** With three nodes, one of them running for a fifth of the time, the queue reached 2.3 million rows in 4 minutes and kept growing. That node misses polls, and each missed poll lifts the limit.
  Keeping its limit for 30 s (not merged) slowed the writer to 1% of its rate, and the queue still grew while the node applied its backlog of the log. So that is no proven gain.
  On 80 saturated machines, 140 million repairs were queued after 5 minutes, with 20 to 26 marks. That is too many for relief, and the pacing did not hold them; the cause was not established.
- **The 10 s for a commit take precedence over the bound.** Hosts keep about 1 MiB each in flight, so a node that stores less than that in 4 s for each writer falls further behind.
- **Three racks.** The other nodes of the slow node's rack take all of its replicas, so nine nodes kept 0.69 of their rate, against a limit of 0.67 without a bypass, and a target of 0.76.
- **Writers that keep replacing their files,** on disks of 10 MiB/s, kept 0.47 and 0.62 of the share. The healthy pool already lost a third once compaction began, and the rest was not explained.
- **A saturated pool may not finish the moves** until its load falls, because late targets repair little. The slow node then keeps its old replicas.
