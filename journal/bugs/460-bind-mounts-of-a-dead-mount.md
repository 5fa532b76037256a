# A mount on top of a dead one reached its bind mounts

Found by an independent tester (a model), in the fix of [419](419-directory-beneath-a-dead-mount.md). 0.2.0 has none of these defects.

## Symptoms

- After a crash and a new mount, a `ro,noexec` bind mount was writable.
- The `umount` of a bind mount in another mount namespace stopped the new mount, and later files went to the bare directory.
- `hivefs mount ../hive/` failed with `ENOTCONN`, because resolving the `..` also probed the dead mount.

## Cause

A mount on top of a shared mount propagates to each of its peers and slaves, with its own flags. Making the bind mounts slaves
stopped only the way back, and only in one namespace.

## Options

| Option | Outcome |
|---|---|
| Find the restricted bind mounts of all namespaces in `/proc` | It misses those of hidden processes. |
| Make the dead mount private | Safe, but a service with its own mount namespace then never gets the new mount. |
| **`MOVE_MOUNT_BENEATH`, then detach the dead mount** | Chosen. It propagates through the parent, as in 0.2.0, and the directory is never bare. |

Linux 6.1 lacks that flag, so it gets the second option: such a service keeps `ENOTCONN` until it restarts. Bind mounts stay dead on each kernel.
Only the part of the path up to its last `..` is now resolved.

## Tests

`test_mount_point.py` has one for each symptom.
