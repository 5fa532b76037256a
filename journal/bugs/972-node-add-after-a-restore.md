# `node add` after a restore repeated node ids (partly open)

**Found by** the developers (models), in [761](761-counters-follow-the-clock.md) and [841](841-upload-that-no-majority-can-store.md). The later nodes report their history only while the restored map has a lower last node id.

**Fix.** The pool directory has the seed map of each added node. If one has a higher last id than the control leader's map, `node add` fails until those nodes have started or a loss is accepted.

**Failed attempt.** Ids from the clock never repeat. But the restored map then has the higher last id. In a pool that had grown from one node to three, one `node add` made the later nodes count as removed, with no warning. With the old ids, the same steps gave `history_forked`.

**Rejected.** An omitted node with a forked replica could add itself again. But so would the nodes of a history that the operator has given up.

**What remains.** A pool directory that is restored too, or a copy that lacks those files, gives no evidence ([763](763-indistinguishable-restores.md)).

**Tests.** `test_node_add_repeats_no_id_of_a_node_that_its_directory_knows`. The expected failure `test_restore_of_all_machines_repeats_no_node_id` now also resets the pool directory.
