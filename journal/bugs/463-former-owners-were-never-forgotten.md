# `fchmod` gave `ESTALE` long after another host's `chgrp`

Found by an independent tester (a model), in the fix of [410](410-changes-derived-before-a-wait.md). The same cause refused a former owner with `CAP_FOWNER`, which was a known gap.

## Cause

The kernel checks its cached owner and group under the inode lock, and then sends the request. The mount kept each former one until
a request under that lock proved that no such check was left. If that request was the user's own, it was refused.

## Fix

After it has installed a new owner or group, the mount takes the lock itself. The `GETATTR` that caused the installation waits up to 250 ms for that, since its caller
may hold the lock. A caller whose primary group is the file's needs no proof. Reading the caller's groups from `/proc` would fail in a container.

Such a former owner also could not remove a symlink or FIFO from a sticky directory, because nothing installed its permissions. A user's `LOOKUP` now does so for each file type.

The cost is one more call by the mount for each cached inode whose owner or group another host changes.

## Tests

`test_fchmod_sets_the_set_group_id_bit_after_a_remote_chgrp` and the two `test_a_privileged_former_owner_*`.
