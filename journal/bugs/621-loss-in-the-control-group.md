# Only one node knew of an accepted loss, and node ids were reused

**Found by** the developers (models), as the open case of [561](561-removed-node-ended-data-lost.md): `data_lost` was absent while the node that had accepted the loss was down, and ended if it was removed then. By our reading, a transfer that failed at the last poll ended it too.

**Cause.** The pending recount and audit were in that node's store.

**Fix.** The node keeps the fact only until the control group has committed it, and is not dropped from the map before. The control leader recounts and audits. The transfer between nodes is gone. A node that dies before the control group has a leader again still takes the fact with it.

An independent tester (a model) also found that `node add` reissued the ids of an abandoned history's nodes, which then disturbed the new ones' groups. An accepted loss now skips 4,096 ids, so those nodes count as removed.

**Cost.** A new command and row in the control group.

**Tests.** `test_data_lost_outlasts_the_node_that_accepted_the_loss` and `test_later_nodes_do_not_replace_the_map_after_an_accepted_restore`.

**Regression,** found by a reviewer (a model). The state directory recorded the skipped ids, so after a restore to a backup from before the accepted loss, all shards waited for a node that had never existed. It now records the highest id that the map lists. Test: `test_restore_from_before_an_accepted_loss_waits_for_no_skipped_node_id`.
