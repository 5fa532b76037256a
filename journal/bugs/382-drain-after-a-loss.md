# `drain` exited 0 for data that was only in lost+found

**Found by** an independent tester (a model). An evicted host reconnected, and a `drain` timed out during the salvage. The repeat
that its message advises exited 0, although the synced file was empty in the hive. The tester noted that another job's drain takes
the error too, and that SIGTERM then logs "all changes are committed".

**Cause.** The loss was one flag in memory, which the first drain to finish cleared. A drain that had timed out kept running. A
salvage at the start of a mount never set the flag, so after a reboot an eviction or journal damage showed only in the log.

**Options.** Cancelling the timed-out drain fixes the script, but not two jobs. Reporting once for each user, session or process
group guesses what a job is: `ssh host render` and `ssh host hivefs drain` share none of the last two, and all jobs of a farm share
the first. The mount has no exact answer, so it returns the error.

**Fix.** The flag is in the journal's superblock, and is durable before any record is skipped or discarded. Every export sets it, and
so does damage that affects a file. Each drain fails, and `status` warns, until root or the mount's user runs
`hivefs drain --acknowledge-loss`. The message at a stop names the loss. The exit status stays 0, because the journal is empty
and systemd would answer a failure by mounting again.

A second tester (a model) found two remaining cases: a mount with an outdated or a deleted journal drained with status 0, while the host's synced
write was in the other copy. A shard now says at the registration whether that copy, or an offline journal of the same host, still owns files, and
this sets the flag too. A drain therefore waits until every shard has answered the mount's registration.

**Cost.** After a loss, jobs that drain fail on that host until an operator acknowledges it, also those that began later.

**Test.** `test_drain_after_loss.py`, whose cases with a loss fail without the fix. The history audit now requires that a drain
reports each salvage that has exported a file.
