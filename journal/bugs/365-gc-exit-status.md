# `gc --wait` exited 0 without having settled

**Found by** independent testers (models): it exited 0 while repair had no space, and while it printed that 34 replicas could not
be repaired.

**Cause.** A node's reply said only that it had tried. A replica that was outdated, full or waiting for a peer was at most logged.

**Fix.** Each repair pass returns why work is left, and the node passes that on with its count of unrepairable chunks. The command
prints its report, and then fails with these reasons. A node that is down is one too, unless its chunk replicas have been replaced.

The length of the repair queue would have been simpler, but under load it is rarely 0, and the command promises only earlier commits.

**Cost.** A script that runs `gc --wait` in a degraded pool now sees exit status 1. The collection itself is unchanged.

**Tests.** `test_gc_fails_while_a_node_with_replicas_is_down`, `test_rewrite_heals_a_chunk_whose_replicas_are_all_damaged` and
`NodeThatIsTooSmallKeepsItsReserveUntilChunksAreDeleted`.
