# The map of an abandoned history deleted replicas

**Found by** an independent tester (a model). A pool grew from three nodes to seven, returned to the backup of the three with `confirm-disk --accept-data-loss`, and committed new files. When a later node started, the three removed all replicas of some shards.

**Cause.** Maps are ordered by version alone. An accepted loss raised terms, inode serials and GC epochs, but not that version, so the later node's map won.

**Fix.** Before the recount, the control leader raises the version to the Unix time in microseconds. It first waits until every shard's leader answers, and fetches the map of each node. Running hosts then adopt that map too.

**Rejected.** Deriving the version from the loss count in the control group's term. A group whose voters were all emptied would then impose the initial map on absent nodes that hold the moved replicas. Two restores of one backup would also get the same count.

**Cost.** One commit and one request per node for each accepted loss. A silent node delays the recount by 5 s. No format changes.

**Fixed later** ([620](620-replicas-that-a-map-omits.md)). The abandoned map won if a later node starts before that commit, or if the restore included the state directories and nobody has accepted a loss. The ids of the later nodes are issued again.

**Test.** `test_later_nodes_do_not_replace_the_map_after_an_accepted_restore`.

By our reading, restoring one backup twice can also reuse terms and inode serials. We have not tested that.
