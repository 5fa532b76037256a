# A user's waiting `unlink` removed root's file from a sticky directory

Found by an independent tester (a model).

## Symptom

A user's `unlink` on host 1 waits, because host 0 has the file open for writing. Root on host 0 renames its own synced file over the
name. The `unlink` then removes root's file, in 5 runs of 5.

## Cause

The kernel checks permissions once, under locks that exclude only its own host. The request names an entry, and applied to whatever
that entry and its directory were by then. The same mistake let these through, each after another host's change during the wait:

- a `rename` of or over another user's file in a sticky directory;
- any change in a directory that the caller could no longer write, or that had become sticky;
- a `link` that `fs.protected_hardlinks` forbids, and a move of a directory that the caller may not write;
- a create with the directory's former group and default ACL, also for root.

## Options

| Option | Outcome |
|---|---|
| Restart the call after any wait | A wait cannot be told from an ordinary round trip, and the kernel restarts a call only once. |
| Check permissions in the hive | A FUSE request has neither the caller's groups nor its capabilities. |
| Require the inodes and permissions that the kernel saw | A harmless `chmod`, or a replacement by the same user, would give `ESTALE`. |
| **Send what the kernel saw, and refuse only if the permission may be gone** | Chosen. |

## Fix

A request of a caller other than root has a `PermissionCheck`. Each shard tests it in the log entry that applies its step, and the owner
tests it just before it appends a record. It holds if the current mode allows the change whatever the caller's groups are, or if nothing
that the kernel could have relied on is gone. In a sticky directory the inode must be the caller's, or the very inode that the kernel
accepted although it was not, which proves `CAP_FOWNER`. Otherwise the call gets `ESTALE`, and the kernel repeats it with new checks.

A create request now has the umask. The leader derives the group, mode and ACLs, and plans again if their source changes before the entry applies.

The cost is 20 to 60 bytes in such a request and in each of its steps. Old log entries have neither extension, and keep their effect.

What remains: a call whose permission is in doubt twice returns `ESTALE`. The mount takes the directory's permissions when the request
arrives, so it misses a change that its host learns between the kernel's check and that moment. User id 0 counts as privileged.

## Test

`test_waiting_name_changes.py`, of which ten cases fail on 0.2.0, and `permission_check_test.cc`. Our first test of the create passed on 0.2.0,
because its wait was in the lookup that precedes the request.
