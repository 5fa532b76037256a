# A node was marked as slow although all nodes stalled

**Found by** CI. After unrelated changes, `OverloadedPoolTest` failed, as it did for 8 of 48 seeds.

**Cause.** In each of them, one node had by chance been the slowest in four rounds. Those took over 5 s, after which a node was marked however often the others stalled.

**Fix.** If over two thirds of the nodes have stalled twice during those very rounds, the mark needs eight.

**Cost.** In such a pool, a node that is really slow is marked after about 10 s.

**Tests.** `OverloadedPoolTest`, unchanged. `AnInterruptedExportStartsAgain` failed at the same time, because none of its power cuts hit the export, as for 19 of 48 seeds. It now has seven times as many cuts, with the same assertions, and passed all 48.
