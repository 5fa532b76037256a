# In a partition, `majority_lost` advised an avoidable loss

**Found by** a reviewing tester (a model), as a regression of [979](979-lost-membership-had-no-remedy.md). Three of six nodes were restored, and started cut off from the others. `status` reached all six, and advised
`confirm-disk --accept-data-loss`. That lost all 40 drained files, whereas the end of the partition alone kept 30.

**Cause.** A restored majority awaits every node that it has not heard. One that never had the shard passed for a voter that had left it, and one such node sufficed for the warning, although intact voters were awaited too.

**Fix** (the tester's). Each awaited node must be a voter that has left the shard.

**Cost.** None. The warning only appears in fewer states.

**Test.** `PoolWarningsTest.RestoredVoterThatAwaitsALostMembershipHasLostItsMajority` fails without the fix.
