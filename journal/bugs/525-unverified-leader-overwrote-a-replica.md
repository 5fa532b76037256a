# An unverified leader overwrote an intact replica

**Found by** the developers (models), in 1 of 28 repetitions of the tests of [521](521-an-election-discarded-an-intact-replica.md).

**Symptom.** After an accepted loss, the copy of a damaged replica won an election, and sent its rows to the intact replica, which lagged by a few entries.

**Cause.** Its log started at its own snapshot. The other voter still had those entries.

**Fix.** Before its first snapshot, an unverified leader tries for 2 s to transfer the leadership to another voter.

**What remains.** A replica that lags behind every log cannot be compared, and a snapshot replaces it. So it does if no transfer succeeds.

**Cost.** One such snapshot starts up to 2 s later.

**Test.** `test_unverified_leader_does_not_overwrite_a_replica_that_can_catch_up`. One other repetition stopped a node before its snapshot
was flushed, so the setup now also waits for the election that follows it.
