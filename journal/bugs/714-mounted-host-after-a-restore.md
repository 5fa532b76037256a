# A host that stayed mounted during a restore read abandoned content

**Found by** an independent tester (a model). The runbook asks for a remount, but a restore of all data disks needs no command that would prompt it.

**Cause.** The host ignored each reply with a lower version than its cached one, as if it had been overtaken.

**Fix.** Reads are linearizable, so a lower version in the reply to a later request proves that the hive has gone back. The host then adopts it, and drops the file's map and pages. A running program gets `SIGBUS`.

A reviewing tester (a model) showed that a writer does not know the versions of its own commits. An ownership that has ended and appears again is now proof too.

The test still failed in 3 of 14 runs. A lease's generation came from the log index of its leader's first entry, which both histories shared, so the host renewed its lease and sent no read. Generations now start at an offset that differs between leaders.

A change in the new history could still get exactly the cached version ([761](761-counters-follow-the-clock.md)).

**Cost.** None.

**Test.** `test_a_reader_that_stays_mounted_follows_a_restore`.
