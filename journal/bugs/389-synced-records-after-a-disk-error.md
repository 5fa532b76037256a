# A journal's disk error blocked data that was already synced

**Found by** an independent tester (a model). After one second of `EIO` from the journal's disk, a line that had been synced before it was
still invisible on another host 20 s later, although the host was connected and had it in memory.

**Cause.** Each Commit first syncs its records. A failed journal answers every sync with its error, and that ended the commit loop.

**Fix.** The loop commits the records up to the last confirmed sync, and no later one: the disk may have lost those, and a hive that is
ahead of a journal takes it for outdated. A recall waits for these commits before it reports the failure, so another host's open sees
them at once. Writes still fail until the next mount, because a failed sync leaves the file's state unknown. There is no cost.

**Test.** `TransientFaultTest.AFailedJournalCommitsItsSyncedRecordsAndNoOthers` fails without the fix.
