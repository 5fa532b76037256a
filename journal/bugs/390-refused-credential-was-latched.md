# One refused credential stopped a mount's commits for good

**Found by** an independent tester (a model). An operator revoked a host's old credential 2 s before installing the new one. The mount
reconnected, but a write that had been synced in between never committed, and every change failed until a remount. A node's refused
credential had the same effect.

**Cause.** Every error of a Prepare, Commit or Register became the session's permanent error. A refusal also ended a salvage.

**Fix.** These requests are repeated each second while the connection is refused, and so are salvages and exports. The refusal stays
visible meanwhile: new changes and `fsync` fail with it, as before, so that a forgotten host does not keep confirming writes.

The first version broke an assumption of the lock manager, that an unlock fails only together with the mount: a refused one left its lock in
the hive. So a request that changes the hive is repeated too, which also settles one that was cut off by the revocation.

A tester (a model) then showed that a process that exited with an `fcntl` lock never ended, because no signal reaches it. So a `close` fails with the refusal,
and its unlock continues in the background. Behind a partition such a process still waits for the hive.

**Cost.** Calls that wait for a commit, such as `drain` and the stop of a mount, now wait for their timeout instead of failing at once.
A drain that times out names the refusal.

**Test.** `test_commits_and_unlocks_resume_with_a_renewed_credential` fails without the fix.
