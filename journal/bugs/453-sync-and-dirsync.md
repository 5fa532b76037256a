# `sync` and `dirsync` did not make a create durable

Found by an independent tester (a model). Files that `open` had created on such a mount were gone after a kill, 6 of 6. With `sync`, so was a size
from `ftruncate` or `fallocate`.

## Cause

The flags went only to the kernel. For FUSE, it turns `sync` into `O_DSYNC` on each write, and does nothing else. A change of a
file that is open for writing waited for its `fsync` or `close`.

## Fix

A create, an attribute change, `fallocate` and `copy_file_range` now ask for the mount's `SyncMode`. The kernel reports no remount to a FUSE
filesystem, and `mount -i` bypasses our helper. So `SyncModeMonitor` polls `/proc/self/mountinfo`, which signals each change, and reads it again after one.

Each of these calls costs one `poll` more, and with the flags a sync of the journal. A remount from another mount namespace is seen only after the next change
of the mount table in the mount's own.

## Test

`test_a_change_of_an_open_file_survives_a_crash` in `test_mount_flags.py`. Its three cases fail on 0.2.0.
