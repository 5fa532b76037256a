# A restore of the whole pool undoes revocations (open for whole machines)

**Found by** an independent tester (a model). After all nodes returned to a backup from before `host forget`, the revoked credential mounted.

**Cause.** Revocations are part of the shard map, which the restore replaces.

**Fix.** Each node keeps all revocations that it has seen in its state directory. It enforces them from its start, and asks the control group to commit those that the map lacks.

**What cannot be fixed.** A restore that includes the state directories ([763](763-indistinguishable-restores.md)).

**Cost.** One synced file for each revocation.

**Tests.** `tests/system/test_restored_revocations.py`.
