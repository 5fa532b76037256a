# An accepted loss lets an obsolete replica replace the current ones (open)

**Found by** an independent tester (a model), as a regression of [620](620-replicas-that-a-map-omits.md). A pool with one replica grows from 1 to 13 nodes. The first node's old disk is restored while all five voters of a metadata shard
are down, and the operator runs `confirm-disk --accept-data-loss` for it. In three runs, 7 to 12 of 120 files were lost. With one voter alive, none was. The case is not settled for three replicas.

**Cause,** from the code and the logs. The node now keeps a replica that the map omits, and `AddOmittedReplicas` makes it a leaving one. The accepted loss lets it lead, and the returning voters discard their intact state.

**Not attempted.** The tester suggests confirming no replica that is only leaving while an assigned node is silent. 620 stays, because the loss that it prevents needs no command.

**Test.** `test_accepted_loss_keeps_a_shard_that_has_left_the_restored_node`, expected to fail.
