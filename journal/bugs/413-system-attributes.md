# Any user could change `system.*` attributes

Found by an independent tester (a model).

## Symptom

A user sets and removes `system.*` attributes of root's file with mode 0600, and can fill its 128 KiB so that `setfacl` fails.

## Cause

The kernel leaves the permission check of that namespace to the filesystem, and the mount stored any name.

## Fix

As on ext4, the namespace has only the two ACLs, and other names get `EOPNOTSUPP`. Root can still remove an attribute that an earlier
release stored. The kernel itself checks changes in `security.*`, `trusted.*`, `user.*` and unknown namespaces.

## Test

`test_the_system_namespace_has_only_acls` fails on 0.2.0.
