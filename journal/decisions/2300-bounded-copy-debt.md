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
