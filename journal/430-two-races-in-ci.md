# Two races that failed CI

Found by our own CI runs on a busy machine.

| Symptom | Cause | Fix |
|---|---|---|
| `cluster up` under QEMU: "cannot reach the pool" | It gave the new nodes the 3 s of an administration command. | It waits as long as for their leaders, 120 s. |
| `test_damaged_replica_and_its_copy_do_not_outvote_the_intact_one` found no differing replica | Its setup stopped all nodes, which transferred leaderships, so the intact node had a committed entry that the damaged one lacked. After the test's `--accept-data-loss`, that is a fork, and [such a replica is rebuilt](340-restored-first-node.md). | The setup kills the nodes. No assertion has changed. |

`test_up_waits_for_nodes_that_answer_late` shows the first.
