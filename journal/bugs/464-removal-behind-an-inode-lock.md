# An `unlink` that waited in the kernel escaped the recheck

Found by an independent tester (a model).

## Symptom

A waiting `touch` holds a file's inode lock, and a user's `unlink` waits for that lock. On another host root takes the file in a sticky directory,
or makes the directory read-only, and syncs new data. The `unlink` then succeeds.

## Cause

`vfs_unlink` checks the permission before it takes the file's lock. [450](450-permission-checks-of-waiting-name-changes.md) took the permissions at the
request's arrival for the checked ones. And the reply to the `touch` erased the file's former owners, so the user passed as privileged.

## Fix

The caller holds the directory's lock from its check until the reply. So only the first removal, rename or link after a change of the directory's permissions
can have checked the old ones, and not if its thread has sent a `GETATTR` since. That request now claims no checked permissions: it applies only if the mode
allows it whatever the caller's groups are, and is restarted otherwise. A file's former owners count until the lock of its directory has had a holder.

An independent tester (a model) found that one `chmod` could then use both attempts of a call: the hive refused the first, and the host learned of the change only during the second.
After a refusal, the mount now reads the directory while the caller still holds its lock.

What remains: the permissions of a linked file, and of a directory that gets another parent, are still those at the request's arrival.

## Test

`test_unlink_behind_the_inode_lock_needs_the_latest_permission`.
