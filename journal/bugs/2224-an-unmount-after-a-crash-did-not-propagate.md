# On Linux 6.1, the unmount of a replaced mount did not propagate

A mount replaced a dead one, and a service with its own mount namespace then started. `umount` exited 0, but the process kept the journal, and no later mount could start. An independent tester of the operator's tools found it.

**Cause.** Without `MOVE_MOUNT_BENEATH`, the new mount covers the dead one, which is made private first so that its bind mounts do not get the new mount without their flags. An unmount propagates through the parent, which is that private mount. So the service's copy kept the connection.

**Fix.** If the dead mount was shared, both mounts become shared after the attachment. They get new peer groups, so the earlier copies stay apart.

**Cost.** Two system calls at the replacement.

**Test.** `test_the_unmount_after_a_crash_reaches_a_later_namespace`, which fails without the fix only before Linux 6.5.
