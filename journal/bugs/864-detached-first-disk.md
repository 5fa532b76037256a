# A node wrote below its detached first disk

**Found by** an independent tester (a model). The node then took the remounted disk for a restored copy. [548](548-probe-below-a-detached-disk.md) had covered only the probe.

**Cause.** The generation, the shard map and the marker of a damaged store are created by path.

**Fix.** Each needs the directory's stamp. That costs one `open`. A disk that is detached between the check and the write can still get one file below it.

**Test.** `test_a_running_node_writes_nothing_below_its_detached_first_disk`.
