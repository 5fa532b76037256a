# A host with a failed journal took locks that it never released

**Found by** an independent tester (a model). After one write error of the journal, `flock FILE true` on that host succeeded, and no host got that lock again.

**Cause.** An exclusive lock ends only after the host's writes have committed, which a failed mount cannot ensure. It still took new ones.

**Fix.** It refuses them with the journal's error. Shared locks still work.

**Cost.** None.

**Test.** `test_a_host_with_a_failed_journal_takes_no_exclusive_lock`.
