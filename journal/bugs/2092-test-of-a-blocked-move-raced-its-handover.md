# The test of a blocked move raced the move's handover

`test_a_blocked_move_lets_its_restarted_node_reclaim_space` failed in a full run, with over 12 MiB of containers. Beside other load it failed 5 of 48 runs, and 11 of 48 with release 0.4.0.

`status` shows `move_blocked` before the old node has left the shard's membership. In each of five examined failures, the test had killed that node during the handover. It then restarted as a voter, and so could
store the test's garbage before it left. A leaving replica receives no more entries, and so not their deletion. That explanation is from the logs and the code.

**The test** now repeats its first restart until the new node serves the moved shards alone. Its workload and its limit are unchanged, and it has had no second reader.

**Open.** The node keeps such copies until the move ends. It is a known issue.
