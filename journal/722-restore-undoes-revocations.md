# A restore of the whole pool undoes revocations (open)

**Found by** an independent tester (a model). After all nodes returned to a backup from before `host forget`, the revoked credential mounted.

**Cause.** Revocations are part of the shard map, which the restore replaces.

**No fix.** After a restore of whole machines, the nodes hold the same bytes as if the command had never run, so none is possible.
If only data disks are restored, the state directories could keep the revocations. That has not been attempted. The runbook has the step.

**Test.** `test_a_restore_of_all_disks_keeps_revocations`, an expected failure.
