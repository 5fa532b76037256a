# Consecutive unlinks gave `ESTALE` on a mount in its own PID namespace

Found by an independent tester (a model). One thread removed a file's four names, of which another host had added some. About a
fifth of the calls took half a second and failed.

## Cause

The reply to a `link` has a marker, and the kernel must discard all later attributes until that reply is confirmed. A caller without a thread id
confirms nothing, so only a read of the marker does. An application's `GETATTR` reads it. The mount's own `GETATTR`, which raises the
link count before a removal, did not, so the count never rose. The tester's guess, the preceding removal's reply, was not the cause.

## Fix

`RaiseLinkCount` reads the marker first. That costs one more `statx` after an unconfirmed change.

## Test

`test_unlinks_succeed_after_links_on_both_hosts` in `test_link_counts.py`. The tester's loop went from 40 failures in 152 calls to none in 3,340.
