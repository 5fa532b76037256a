# A removed ACL entry stayed in another host's kernel

Found by an independent tester (a model).

## Symptom

12 s after `setfacl -x` and a rename, the removed user overwrites the file on another host.

## Cause

The kernel caches a node's ACLs without a timeout. It drops them before a `GETATTR`, at the revalidation of a name, and at an
invalidation. The first lookup of a new name does none of these, and its reply granted attributes, so no `GETATTR` followed. The mount
compared only the mode and the owners. Its lease had ended, so the change caused no revocation either. A new hard link, a
listing, and `fgetxattr` of an open file take the same path.

## Fix

The mount records the ACLs that it knew when it last answered a `GETXATTR` of one. Before any reply with that node's attributes or ACLs,
and in the poll of open files, it invalidates the node if they differ. An invalidation also keeps a `GETXATTR` reply in progress out of the cache.

Adding the ACLs to `KernelPermissions` was the first idea. Its verification reads the values back with `statx`, which shows no ACL,
and is not needed: an invalidation drops them at once. A `GETATTR` invalidates before it verifies the mode, since a later
invalidation would discard the reply that installs it.

The cost is one table entry for each node whose ACL the kernel has asked for.

## Test

`test_acl_coherence.py` fails on 0.2.0.
