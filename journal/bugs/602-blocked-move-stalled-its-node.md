# A blocked move stopped the growth of chunk shards, and its node's verification

**Found by** an independent tester (a model); see [584](584-blocked-move-stopped-growth.md).

| Cause | Fix |
|---|---|
| Placement skipped all chunk shards. | It no longer does. The blocked shard gains voters too, among them its leaving node. |
| A leaving replica sweeps no epoch, so its restarted node verified no container. | Such a replica looks its records up on the leader. |
| `gc --wait` waited 20 s for that replica to catch up, and failed. | A leaving replica settles without catching up. |

A container can now be verified while a replica's own index is outdated. If the move were reversed, reconciliation would drop the adopted copies,
and compaction would delete them. So it keeps unindexed copies until the replica has applied the leader's log as of the lookup.

**Cost.** Three requests for each 512 records. More moves can be blocked at once.

**Tests.** `PlacementTest.AllShardsGainVotersDuringABlockedMove` and `test_a_blocked_move_lets_its_restarted_node_reclaim_space`. The earlier form of the latter could
not pass: it required `gc --wait` to succeed with lost chunks, and put garbage into their container.

**Left unchanged.** A container with an unrepairable chunk stays, because the read error may be transient. A leaving extra voter can block a move,
because it receives the bytes while a base voter is slow, and so may have the only copy on an absent disk.
