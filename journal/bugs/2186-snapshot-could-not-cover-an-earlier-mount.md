# The documented update of a snapshot mount was refused

**Found by** two independent testers (models), of the administrator's tools and of backups. Mounting a new snapshot over the old mount, as the manual says, failed with "hivefs is already mounted".

**Cause.** The check against a second mount at one path had no exception, and no test followed that sentence of the manual.

**Fix.** A snapshot may be mounted over a read-only mount. The covered process already unmounts only its own device. A mount used to detach a dead mount that covers another hivefs mount;
a snapshot mount now leaves it until its replacement is there, because that would expose the earlier snapshot.

**Cost.** The covered mount and its process remain until the administrator ends them.

**Test.** `tests/system/test_snapshot_mount_update.py` fails on 0.4.0.
