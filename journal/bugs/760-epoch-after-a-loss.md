# Moves in a restored pool needed every shard

**Found by** a reviewer (a model), as a regression of [583](583-move-after-a-lost-index.md). Long after a restore, `node remove` waited while another shard was unavailable.

**Cause.** The loss count of a term never falls, and each scan of a leaving node began with a new GC epoch. The scan only needs the counts of some epoch that started after the loss, but nothing recorded one.

**Fix.** A replica that sees a new loss count requests such an epoch at once, and stores its number once the leader has swept it. Scans use that number. `gc --wait` waits up to 3 s for the record.

**Rejected.** Skipping the scan once `data_lost` has ended: the control group learns of a loss only after the shard has a leader, and can itself lose the record.

**Cost.** One epoch and one flush of the store for each loss, and for each new replica of such a shard. A replica that arrives during an outage cannot leave again before its end.

**Test.** `test_a_restored_pool_removes_a_node_while_another_shard_is_unavailable`.
