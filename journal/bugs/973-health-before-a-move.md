# Health was `ok` just before replicas moved

**Found by** an independent tester (a model). In three growths of three, `status` went from `node_down` through `ok` to `moving`.

**Cause.** It saw only the moves that the control leader had committed, up to one poll later.

**Fix.** Unless the leader reports the map as settled with all nodes, `status` runs the planner on its own reports, and shows `move_pending`.

**Failed attempt.** Planning in each `status` took 40 ms with 100 nodes, and 5 s with 1,024. The leader's word alone would degrade health after each new map.

**Cost.** That time, while the leader plans too.

**No bug.** An `fsck` that reported two replicas of three had started before a disk was wiped. After each of 12 wipes, an `fsck` that followed the first `ok` passed.

**Test.** `PoolWarningsTest.NewNodeDegradesHealthBeforeItsFirstMoveStarts`.
