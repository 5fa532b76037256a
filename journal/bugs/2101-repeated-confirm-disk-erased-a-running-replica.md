# A repeated `confirm-disk` erased the replicas of a running node

An independent tester of the operator's tools damaged the stores of two of three nodes, put 200 ms of delay before the third, and repeated `confirm-disk --accept-data-loss` every 1.3 s. The intact node rebuilt 10 to 13 of its 17 replicas from empty leaders, and 24 of 24 files were gone, in 4 of 4 runs. `status` showed every node as up, so the listed workaround did not help.

**Cause.** A confirmed replica without a leader refreshes its vote floor after 1 s, and each refresh begins with no responses. A confirmation before the survivor's next response replaced the floor by an empty one. Two such replicas are a majority. The survivor then found an accepted loss in the leader's term, and deleted its rows.

**Fix.** This was the third race in the command, after the two of bug 1611, so [the rule changed](../decisions/2105-confirm-disk-gives-up-only-dead-nodes.md): a confirmation skips a replica that lacks the response of a running node. The command waits for that response, and names the node after 10 s. A metadata or control replica that yields to an accepted loss is first copied to `abandoned-N/store`.

**Cost.** The command asks all nodes twice, which adds up to 2 s each if one does not answer. A node that runs but cannot answer must be stopped before its replicas can be given up.

**Tests.** `RaftConfirmDiskTest`, `test_confirm_disk.py` and `models/raft_confirm_disk.pml`. The tester's script lost no file at any of its three intervals.
