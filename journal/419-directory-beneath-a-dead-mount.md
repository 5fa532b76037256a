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

The cost is a second line in `/proc/mounts` after a crash. A mount without root cannot do this, and still refuses a dead mount point.

## Test

`test_a_dead_mount_stays_until_the_next_one_serves` fails on 0.2.0.
