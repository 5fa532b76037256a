# A map alone decided that a replica was obsolete

**Found by** an independent tester (a model), as the open cases of [560](560-map-of-an-abandoned-history.md). Three machines returned to a backup from before a growth and committed files. A later node started, and its map made them delete the only replicas of those files. A restored first machine lost its chunk shards in the same way ([340](340-restored-first-node.md)).

**Cause.** A node deleted whatever a newer map omitted, once any map had been confirmed since its start. Fork detection never saw such a replica, because no leader contacts it.

**Fix.** The node asks the shard's leader for its history (`raft.History`), and deletes the replica only if that contains its own. A forked replica stops. The control leader returns each kept replica, and each voter that the map omits, to `leaving_nodes`, so that an ordinary move copies its chunks. A fork blocks its shard's moves, and GC. The control leader also restores revocations that the foreign map lacks.

**Rejected.** A lineage in the map, with which nodes would refuse the foreign one. The restored map is an ancestor of it until the control group commits, and other shards can commit first.

**Failed attempts.** Asking through the router reached the node itself, as the leader of its fork. A replica that was reassigned during the question counted as handled, so compaction started without it. An emptied node that opened a moved shard under the initial map asked only the initial voters, and an accepted loss then founded an empty group; it now asks the assigned nodes too, and `confirm-disk` first fetches its peers' maps.

**Cost.** One round trip before each deletion. A node that returns while a shard has no leader keeps its old replica until it has one. The foreign map is still adopted, so its nodes rejoin the pool, and until the operator has chosen, each shard serves whichever history leads it, with `history_forked`.

**Tests.** `tests/system/test_abandoned_history.py`.

**Regression,** found by a reviewer (a model). The request timed out after 1 s, so a node with a longer round trip never removed a replica, and its moves repeated. The round trip of the heartbeats is now added to it. Test: `test_node_with_a_round_trip_over_one_second_removes_a_moved_replica`.

**A further case,** found by `test_operator_can_keep_either_history[3-False]` on a busy machine. `confirm-disk` let two emptied initial voters of a moved shard elect a second leader, and that fork blocked GC. It now skips a replica that has no entries and that the map omits, unless its group has lost its majority.
