# On a busy machine, `fstat` still reported bytes that could not be read yet (partly open)

**Found by** our own `test_size_from_fstat_is_readable_during_a_local_append`, on emulated Linux 6.1 under a load of about 100.

**Cause.** If the probe of [314](314-stat-reported-unreadable-bytes.md) took 100 ms, `stat` reported the host's size, although the writer had not resumed either.
That timeout is for a removal's permission check, whose caller may hold the lock that the probe needs.

**Fix.** If `/proc` shows that the call changes no name, it waits another 5 s for the probe.

**Cost.** Such a `stat` of a file that was just extended can take 5 s instead of 100 ms, if the probe needs the root's lock while its holder awaits the hive.

**Still open.** After that time, and after 100 ms for a hidden caller, the host's size is still reported. Without a limit, an outage could block the `stat` of a file that the host owns.

**Test.** That test failed in 13 of 40 such runs. `test_size_from_fstat_is_readable_although_its_probe_is_slow` pauses the probe's threads, and fails without the fix.
With it, none of 18 emulated runs gave a wrong size, but 3 exceeded a limit of 150 s, in machines that ran three tests at once on less than one processor.
Its case with a pause of 7 s is expected to fail.

## An unexplained failure of the same run

The case `slow_close` of `test_write_that_is_killed_before_its_request_leaves_no_bytes_in_a_mapping` failed too, and its output is lost. Near the end of that run, the kernel reported that
a `fuse-access` thread and a Python process had been blocked for 120 s, without their stacks. So a deadlock on Linux 6.1 is not ruled out.
It did not recur in about 70 emulated repetitions under such a load, half of them with pauses of up to 7 s between the steps. The start of a cluster, which is part of that test, did fail twice in other tests under that load.
The test itself would also hang if the mapped page were dropped just before it stops the mount; we did not see that.
One machine counted 213 s within 110 s, so a guest's clock can be fast after a boot under load.
`echo 7 >/proc/sys/kernel/printk` in the machine would show the stacks.
