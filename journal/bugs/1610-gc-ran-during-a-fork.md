# GC ran during a reported fork

**Problem.** No GC epoch may start while a replica is forked, because the references of the stopped history are not counted. The control leader decided this from its last poll of the nodes. That left three gaps:

| Gap | Length |
|---|---|
| `status` asks the nodes directly, so it shows a fork before the leader's next poll | About 0.5 s |
| A new control leader has no reports | Until its first poll ends, which a silent node delays by up to 5 s |
| An epoch waits for a shard without a leader, whose returning nodes reveal the fork | Unbounded |

`test_map_of_a_later_node_removes_no_current_replica[3]` hit the first gap. `fsck` ran an epoch and an audit, and advised writing damaged files again, instead of naming the two histories.
No run lost data. A chunk is deleted only by the second epoch after its last reference is gone, but the second gap has room for both.

**Wrong guess.** The test began to fail when shards began to split by themselves, so the splits were suspected. In the logs that were read, the restored nodes adopted the splits of the other history, and the children found the fork.
The unit tests reproduce the bug without a split.

**Fix.** The leader asks all nodes for their reports before an epoch starts, and again once every shard's leader has answered. It waits 2 s for a node, or 100 ms if that node missed the last poll.
A node that does not answer cannot stop GC, as before. An epoch that has begun to seal still finishes.

**Checks.** Without the fix, `NoEpochStartsRightAfterANodeHasReportedAFork` failed for 5 of 5 seeds and `NewLeaderRunsNoEpochDuringAFork` for 3 of 5. The third gap was found by reading, and has no directed test.
The system test failed in 4 of 28 runs before the fix, and in none of 32 after it, on a busy machine.

**A wrong test.** `test_operator_can_keep_either_history[3-False]` failed in 2 of 54 runs, once without the fix, because three files lacked chunks. In both, the three restored nodes were the only holders of one shard,
so the restore itself had destroyed every copy. The pool reported `data_lost` and named the files. The test now rewrites a file until each of its chunks has a copy on a later node, and checks as much as before.
