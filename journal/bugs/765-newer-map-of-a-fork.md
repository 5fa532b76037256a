# The newer map of a fork hid the later nodes

**Found by** an independent tester (a model). Machines returned to a backup from before a growth, and restarted a few times. The later nodes then adopted their map, even as a running majority. Committed files were absent, with health `ok`.

**Cause.** Maps were ordered by version alone, and each planned stop adds two. Nobody contacts a node that the map omits, so no histories were compared. [620](620-replicas-that-a-map-omits.md) covered only the opposite order.

**Fix.** Within one history, the last node id never falls. No process adopts a map that lowers it, unless an accepted loss has raised the version since. The control leader, or a node that no leader polls, raises its own map above the forked one, which leads to the case of 620.

**Cost.** A mount that has seen the later nodes must be remounted to follow such a restore. A fork in which the restored machines have added as many nodes is still not reported.

**Tests.** `test_later_history_can_be_kept_although_the_restored_map_is_newer` and `test_newer_map_of_a_restored_machine_does_not_replace_a_running_pool`.
