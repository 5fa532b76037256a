# A stopping mount detached its successor

Found by an independent tester (a model).

## Symptom

After `umount -l` and a new mount at the same path, SIGTERM to the old process detaches the new mount. Later files go to the bare directory.

## Cause

libfuse unmounts by path, unless its connection has ended. A lazily unmounted connection has not.

## Fix

The mount compares the device number at its path with its own. If they differ, it replaces its descriptor by an unconnected `/dev/fuse`.
That ends the connection, and libfuse then unmounts nothing.

The first version failed both automount tests of `make package-test`: after an idle unmount, its `statx` triggered the next mount. It now has `AT_NO_AUTOMOUNT`.

## Test

`test_the_stop_of_a_detached_mount_leaves_its_successor` fails on 0.2.0.
