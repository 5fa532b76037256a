# The restart of a crashed mount exposed the directory beneath it

Found by an independent tester (a model).

## Symptom

A job writes and syncs files while its mount is killed and restarted, as `hivefs-mount@` does. 10 of 775 confirmed files were on neither
host, and 474 of 839 with the nodes paused for 3 s. They were in the bare directory, which the new mount then hid.

## Cause

`hivefs mount` detached the dead mount first, and then connected, read the journal and mounted. A failed start left the directory bare.

## Options

| Option | Outcome |
|---|---|
| Detach just before mounting | A shorter race. |
| `MOVE_MOUNT_BENEATH`, then detach the upper mount | Exact, but Linux 6.1 lacks it. |
| Make the bare directory immutable meanwhile | Reads get `ENOENT`, and a crash leaves the flag set. |
| **Mount on top of the dead mount** | Chosen. |

## Fix

The dead mount stays. libfuse refuses a mount point that it cannot `stat`, so the mount calls `mount(2)` itself and hands libfuse the device.
Of two dead mounts, the upper one is detached, so crashes add no further layers. The process detaches the dead mount when it stops.

A tester of the fix found that it lost data in a new way. With shared propagation, the new mount appears on each bind mount of the dead one, and
`umount` of such a bind mount propagated back and stopped it. Those bind mounts now become slaves first. Making the dead mount private would be
simpler, but services with a mount namespace of their own would then never get the new mount.

The same tester found that `hivefs mount .` hung, also in 0.2.0: resolving the dot sent a request before the mount read any. The path is now normalized.

The cost is a second line in `/proc/mounts` after a crash. A mount without root cannot do this, and still refuses a dead mount point.

[460](460-bind-mounts-of-a-dead-mount.md) has replaced the handling of bind mounts.

## Test

`test_a_dead_mount_stays_until_the_next_one_serves` fails on 0.2.0.
