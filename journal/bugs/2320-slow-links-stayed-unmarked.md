# Two links of 1 Gbit/s were never marked, and equal disks were

**Found by** an independent tester (a model), who examined the limits. Two of six nodes with links of 119 MiB/s left 33% to 38% of the rate, with no mark.

**Cause.** A node was slow only if a probe of 1 MiB took 100 ms, which no link over about 21 MiB/s does without a queue. With a queue the opposite happened:
that of a saturated disk delays a probe by hundreds of milliseconds, so equal nodes were marked by chance.

**Fix.** Nodes are compared by throughput ([2321](../decisions/2321-throughput-of-a-node.md), which has the figures and the failed attempts).

**A probable cause of the 44% loss in [2040](../decisions/2040-scale-on-separate-machines.md).** With two slow disks of 12, every run of the old code on an idle machine also marked two or three healthy nodes,
and kept 0.36 to 0.48 of the healthy nodes' share. With only the two marks it is 0.64 to 0.70. The runs of 2040 were not repeated.

**Tests.** `FastLinksTest`, `SlowThroughputTest.SaturatedNodesOfEqualThroughputGetNoMark`, `NodeThroughputTest`, and `test_nodes_with_slow_links_are_marked`, which was an expected failure.
