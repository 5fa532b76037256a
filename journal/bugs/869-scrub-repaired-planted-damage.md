# The scrub repaired a test's planted damage

**Found by** the developers (models): after unrelated changes, `AuditTest.NamesEveryDamagedFile` counted 1,009 of 1,010 missing chunks.

**Cause.** The test let 100 ms pass before it damaged each copy. The scrub found one chunk's first damaged copies, and the nodes repaired them from the last: their counters showed it. So `fsck` was right.

**Fix.** No time passes while the test plants the damage. Its assertions are unchanged.
