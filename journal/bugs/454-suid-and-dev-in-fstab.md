# `suid` and `dev` had no effect through mount(8)

Found by an independent tester (a model). An fstab entry with them gave a `nosuid,nodev` mount, and each `mount -o remount` removed them.

## Cause

They are the defaults of mount(8), so util-linux 2.38 removes them from the options that it passes to a helper. Our default is the opposite.

## Options

| Option | Outcome |
|---|---|
| Take the absence of `nosuid` for `suid` | Every fstab entry with `defaults` would honour other hosts' set-user-ID files after the upgrade. |
| Options with other names | `suid` would still be ignored in silence. |
| **Read them where mount(8) found them** | Chosen. |

## Fix

The helper looks for the two words in its parent's `-o` arguments and in the fstab entry with the same source and mount point. A remount also
keeps the present ones. A `nosuid` or `nodev` that prevails is passed as before, and wins. If the helper can read none of this, the mount gets the safe default.

## Test

`test_mount_command_passes_suid_and_dev` in `test_mount_flags.py` runs the real mount(8). It fails with the helper of 0.2.0.
