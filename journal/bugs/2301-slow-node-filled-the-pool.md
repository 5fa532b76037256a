# A slow node's debt of copies filled the pool

Found in the fill on 80 machines ([2041](../decisions/2041-unbounded-repair-queues.md)), and reduced to a small case by an independent tester of the limits.

Six nodes of 1 GiB, one disk at 3 MiB/s, and writes of 40 MiB/s: the rate never fell, the repair queue grew by 6.7 chunks for each MiB, and all hosts got `ENOSPC` at 53% to 60% of the capacity, while the slow node was under 10% full.

The only backpressure ignored marked and late nodes on purpose, and only a coded pool ever replaced a slow node. Extra voters kept the copies that it owed, and the first full one refused all uploads.

The control leader now bounds each node's debt, by pacing and by moves ([2300](../decisions/2300-bounded-copy-debt.md)). In the same case all 1,440 MiB fit, which is 70% of the capacity, and the queue peaks at 2,600 rows and falls to 800.
The cost is the rate: the other node of the slow node's rack is too small for all shards, so the writer runs at twice the slow disk's rate, and needs 4 minutes.

`test_a_pool_with_a_slow_disk_fills_without_enospc` fails with `ENOSPC` on the earlier code. `NoSpareNodeTest`, `SpareNodeTest`, `SmallPoolDebtTest`, `SlowNodeReliefTest` and `TinyChunkDebtTest` cover the other cases.
