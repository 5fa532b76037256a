# `confirm-disk` gave up a running node that the emptied nodes did not know

**Found by** an independent tester of the fixes of `confirm-disk`. Release 0.4.0 has it too.

A fourth node had replaced one of the first three. The other two were emptied and cut off from it, while `status` showed all three as up. Both confirmations returned at once, and all 8 files were gone.

**Cause.** An emptied node has only its seed map. The command named the survivor as running, but the node dropped the ids that its map lacked.

**Fix.** Such a node confirms nothing, and names the survivor. `test_confirmation_waits_for_a_survivor_that_the_emptied_nodes_do_not_know` shows it.

**Open.** The same tester found two more variants. A node that is opening its store blocks its main loop, and so counts as down; the remedy is to open it on a worker. And `fsck` takes the containers of a 0.4.0 node for searched.
