# An audit held GC for 20 s while it awaited a leaving replica

**Found by** a developer (a model), when one `node remove` in 40 timed out. An independent tester (a model) traced and fixed it.

**Cause.** An audit waits until a replica has applied its leader's entries, and holds GC meanwhile. A leaving replica may receive no more.
`test_a_removal_right_after_an_accepted_store_loss_keeps_the_intact_chunks` allows the same 20 s, and so failed in 7 of 820 runs.

**Fix.** A leaving replica waits 2 s, and then reports that it could not be checked, as before. The slowest of 600 removals took 3.2 s.

**Test.** `test_an_audit_does_not_wait_for_a_leaving_replica`.
