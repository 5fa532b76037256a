# The new owner's `unlink` gave `ESTALE` on one host

Found by an independent tester (a model), in the fix of [450](450-permission-checks-of-waiting-name-changes.md).

## Symptom

Root writes a file in a sticky directory and gives it to a user. That user's `unlink` fails until the file is committed.

## Cause

A removal does not wait for its file's uploads. So the hive rechecked the permission against the committed owner, also in the restarted call.

## Fix

The request has the host's permissions for each inode that it owns, with the generation. The hive uses those while that ownership lasts.
Waiting for the commit would be simpler, but a full pool needs removals that do not.

## Test

`test_an_uncommitted_chown_permits_a_removal_from_a_sticky_directory`.
