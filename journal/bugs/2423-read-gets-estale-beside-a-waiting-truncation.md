# A read got ESTALE while a truncation waited on its host

**Found by** the simulator: kernel seed 85 of [2089](2089-four-kernel-seeds.md) gave a read `ESTALE` while a node was down. We did not replay that seed, but got the same error from real processes. One host's `ftruncate` waits for the
ownership, the owner shrinks the file, and a read on the first host fails after 5 s.

**Cause.** The kernel accepts no lower size while a truncation or an extending write awaits its reply. The mount gave up after 5 s, although that request ends by itself, and may take as long as an outage.

**Fix.** Those 5 s no longer count while a cached write, or a change under the inode lock, is in progress for a file that the host does not own. The read waits for that request instead.
A first version ignored the ownership. But an applied `fallocate` waits for the drop of the reader's page, so by reading, that version would have turned a stall of 5 s into one of 60 s.

**Open.** A `READ` request still fails after 60 s, because it keeps pages locked. A change that waits for over 5 s with the ownership still causes the error.

**Test.** `test_read_after_a_remote_truncation_outlasts_a_waiting_change`. Its case `truncation` failed before.
