# The mount helper took `suid` and `dev` from an unused fstab entry

Found by an independent tester (a model), in the fix of [454](454-suid-and-dev-in-fstab.md).

mount(8) ignores fstab if it gets both a source and a mount point, but the helper always read it. It now counts the operands of its parent's command line.
A miscount gives the safe default.

`test_mount_command_passes_suid_and_dev` has a new step that shows it.
