# A recovered node kept the mark that a slow one needed

**Found by** the developers (models), in [368](368-slow-node-delayed-commits.md).

**Symptom.** A node that became slow within 30 s of another's recovery was not marked, and commits took over 10 s.

| Cause | Fix |
|---|---|
| At most a third of the nodes are marked. | A slow node takes the mark of one that has had the usual latency for 2 s. |
| A marked node sent no probes, so with three nodes only the slow one measured the healthy one. | It sends them once its latency is usual. |
| With the earlier stalls of the recovered node, most nodes seemed to stall, and the mark took 6 s. | Those stalls do not count in the median. |

**What remains.** A node with a lengthened mark keeps it, because it may be slow only under load, and two such nodes would exchange
a mark every few seconds. [842](842-slow-node-after-a-lengthened-mark.md) narrowed that.

**Cost.** A node can lose its first mark after 2 s.

**Tests.** `test_slow_node_marks.py` and `ASlowNodeTakesOnlyTheFirstMarkOfARecoveredOne`.
