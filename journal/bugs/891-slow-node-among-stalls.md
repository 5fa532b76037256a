# A commit took 11 s if a node became slow while all nodes stalled

**Found by** an independent tester (a model). Five nodes stalled for 0.45 s in each 1.25 s, and one then got a link of 300 KiB/s.

**Cause.** Since [716](716-mark-in-an-overloaded-pool.md) the mark needed eight rounds in such a pool, and a round whose probe times out takes over 1 s.

**Fix.** The extra rounds exist because a stall makes a probe slow by chance. A round now counts twice if the probe took 1.5 times as long as the stall that the node itself reports.
The tester's commit took 8.0, 9.0 and 11.1 s before, and 7.4 to 7.6 s in four runs after.

**Rejected.** A limit of 7 s on those rounds. In 48 seeds of `OverloadedPoolTest`, five rounds would have met it. None met the new rule.
Two of those seeds do mark a node, by the older rule for rounds in which not all nodes have stalled twice.

**What remains.** A stall of 0.7 s explains even a timeout. With stalls of 0.8 s in each 1.6 s, two runs took 7 and 11 s.

**Tests.** `ASlowNodeIsBypassedInTimeWhileAllNodesStall`. `test_a_slow_node_among_long_stalls_delays_no_commit` is an expected failure.
