# A restarted call took the inode lock again, and returned `ESTALE`

**Found by** our own test run. `test_caller_that_the_mount_cannot_trace_releases_the_inode_lock` failed in 3 of 15 runs on a busy machine.

**Cause.** A mount that cannot trace a caller restarts its `setxattr` with `ESTALE`, to free the inode lock ([308](308-growth-after-a-lock-timeout.md)). We infer from the doubled wait
that the repeated call got the lock before the mount's thread woke. The kernel repeats a call only once.

**Fix.** The lookup of the repeated call waits for the new size, for up to a second.

**Test.** That test passed in 15 of 15 runs with the fix, on a less busy machine.
