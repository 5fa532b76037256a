# Rack tolerance was judged by votes, not by bytes

**Found by** an independent tester of the chunk store, in three forms.

| Pool | What happened |
|---|---|
| 6+2 on racks of 3, 2, 2 and 2 nodes | `node remove` left three fragments of each chunk in one rack, with health `ok`. Without that rack, 0 of 8 files were readable. |
| Two replicas on racks of 2, 2 and 1 | After an outage of the single node, both copies of a shard stayed in one rack, with health `ok`. |
| Three replicas on racks of 2, 2 and 1 | For the whole of a `node remove`, each shard had four voters, two of them in one rack. |

**Cause.** `SurvivesRackLoss` tested only the Raft majority. That implies enough holders for three replicas, 2+1 and 4+2, which were the tested layouts. And groups shrank to three voters only once no shard was moving.

**Fix.** That function now takes the shard, and also requires that no rack has more holders than a read can spare. Placement, health and `node remove` all use it. An evacuation drops the extra voters in
the same map if they tie the shard to one rack. With two replicas, the successor of a node is preferably one that keeps the two holders in separate racks. That is only a tie-breaker: as a reason for moves of its own,
it could make the third base voter a holder whose space nobody had checked. `node remove` had also skipped its refusal if any shard already depended on a rack; it now does so only if the pool has too few racks.

**Not fixed.** Raft exchanges voters in two entries, so a group still has an even number for about 200 ms of each move.

**Tests.** `RacksTest` compares the reports with the removal of each rack, for nine layouts and each dead node, and checks every map of a removal.
`test_a_removal_that_puts_too_many_fragments_in_one_rack_is_refused_and_reported` fails without the fix.

**A second tester** found the third form in the balancer's moves too, because only an evacuation shrank the group. Every move does that now. `NoMapOfARebalancingDependsOnOneRack` shows it.
