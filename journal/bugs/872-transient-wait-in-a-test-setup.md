# A test took a transient wait for a blocked thread

**Found by** our CI. On the emulated Linux 6.1, `test_the_next_mount_ends_unread_requests` once saw the killed mount exit by itself, which the test's setup is meant to prevent.

**Cause.** The setup waited for the state `D` of a `fuse-access` thread. That thread is also in it during `clone`, as its stack showed. So the kill could precede its wait for the inode lock. That repeated in one of six runs.

**Wrong guess.** That [783](783-updates-beside-a-waiting-write.md) had ended this wait. It is still there after 0.5 s.

**Fix.** The setup waits for the kernel functions in the threads' stacks. The limits and assertions are unchanged. The test then passed 16 of 16 emulated runs.
