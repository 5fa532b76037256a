# A waiting `truncate` ignored a `chmod`

Found by an independent tester (a model).

## Symptom

A user's `truncate`, `O_TRUNC` open or `setxattr` of a 0666 file waits for its owner. Root calls `chmod 600`, writes and syncs. The user's call then erases that data.

## Cause

[410](410-changes-derived-before-a-wait.md) rechecked only the file's owner, and [450](450-permission-checks-of-waiting-name-changes.md) only changes of names.

## Fix

These calls, and `utimensat` with the current time, now have a `PermissionCheck` too. A change tests it when it applies, and an open for writing
when its wait ends. If the permission may be gone, the kernel repeats the call. A descriptor that is already open keeps its access.

An independent tester (a model) then got `ESTALE` from `touch` and `fsetxattr` after a harmless `chmod`, because the kernel repeats no call through a descriptor. An exact check would
need the caller's groups and capabilities. So unless `/proc` shows a call with a path, those two now run again without the check, as in 0.2.0. A waiting `fsetxattr` can thus still apply after a revocation.

## Test

`test_a_change_needs_the_latest_write_permission`.
