# A job that was ordered after the mount unit wrote to the local disk

**Found by** an independent tester of the operator's tools, under real systemd.

If the pool did not answer for 10 s at a boot, the first attempt of `hivefs-mount@` failed. systemd took that for the end of the start job, so a service with `After=` wrote and synced its file beneath
the mount point, and exited 0. The retry then covered the file. Another tester had found that the unit never starts if a new journal takes over 90 s to create.

The unit now waits within one attempt, with no start timeout, and the mount logs what it awaits. `RestartMode=direct` would do the same, but needs systemd 254. The unit also requires the mounts of `/var/lib/hivefs`.

**Cost.** `remote-fs.target` waits for as long as the pool is down, and with it the logins of users other than root.

**Test.** `test_job_after_the_mount_service_waits_for_a_late_pool`.
