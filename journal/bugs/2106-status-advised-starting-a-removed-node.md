# `status` advised starting a removed node

In one random run of an independent tester of the operator's tools, a shard had lost all three voters: two were damaged, and one was restored from before a `node remove`. `majority_lost` named only a damaged node, whose confirmation changed nothing. The restored node needed the command, but `restart_wait` advised starting the removed "node id 1". No data was lost.

**Cause, from reading.** `majority_lost` names a restored voter that awaits only voters that have left the shard. It required a report from each of them, and a removed node sends none.

**Fix.** A node that the map has removed counts as having left, and `restart_wait` no longer advises starting it. A node whose id the map has not issued yet is still awaited.

**Test.** `PoolWarningsTest.RestoredVoterThatAwaitsARemovedNodeHasLostItsMajority` has the reports of that state. The tester's run was not repeated with real processes.
