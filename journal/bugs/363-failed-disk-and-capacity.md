# A failed disk still counted against the capacity

**Found by** an independent tester (a model). With `node.capacity` set and the pool 69% full, one of a node's two disks failed.
Its repair exhausted both reserves, and synced data did not commit.

**Cause.** The node's used bytes included the containers of the failed disk, so each repaired chunk counted twice.

**Fix.** Sizes are summed for each disk, and only working disks count. If the remaining disks are really too small, repair
stops at the reserve ([362](362-repair-of-damaged-containers.md)), and replicas move ([364](364-moves-that-cannot-finish.md)).

**Cost.** The reported disk use omits failed disks.

**Test.** `FailedDiskFreesItsPartOfTheCapacity` in `full_pool_repair_test.cc`.
