# A restore test raced the tail of a second journal (no bug)

**Symptom.** `test_an_export_is_incomplete_after_a_restore_has_undone_another_hosts_append[2]` got `EIO` in its setup, in 6 of 9 runs. Release 0.3.0 failed 6 of 9 too.

**Wrong guess.** We suspected the new handling of `O_TRUNC`, which also decides whether a reverted file opens.

**Cause.** The test killed host 1 just after its append had committed, often before its journal had synced the new tail. After the restore, host 1 replayed that record,
the hive refused it, and the file counted as reverted there. That is the documented result, but the test needs host 1 only to take the ownership twice.

**Change.** Host 1 unmounts cleanly before the restore. Host 0, whose export the test examines, and the assertion are unchanged.
