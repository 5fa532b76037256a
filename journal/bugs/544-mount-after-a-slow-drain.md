# A mount right after an unmount failed

**Found by** our CI on a busy machine: `test_daemon_can_be_mounted_again_right_after_unmount` got "the file is in use by another process".

**Cause.** The previous process keeps the journal while it drains, by default for up to 20 s. The new one waited for 4 s.
That run's log is gone, and a build in another mount namespace may instead have kept the old mount alive.

**Fix.** It waits for 24 s, and logs that after 2 s.

**Cost.** The journal of a live mount is refused 20 s later.

**Test.** `test_mount_waits_for_the_drain_of_the_previous_one`.
