# An unreadable journal blocked other hosts' reads

**Found by** an independent tester (a model), in the code. A unit test confirmed it: with `EIO` for each read of a journal that held the
only copy of a chunk, another host's read of that file had not ended after 20 s.

**Cause.** The upload was retried without limit, and the owner kept answering that it was draining. No error showed in the status. Since
[389](389-synced-records-after-a-disk-error.md), a recall also waited for such a record after a write error.

**Fix.** A chunk whose read fails is retried alone, once a second, so that it does not fail the batch of other chunks. Once a write has failed too, a recall does not wait for
a chunk with five errors in a row, and other hosts read the committed version. The records commit once the disk recovers, and nothing is exported or dropped.

**With read errors alone, other hosts still wait.** Two attempts failed.

A first version failed the journal instead, as for a write error. Another tester (a model) showed that the host's reads and unlocks then failed until a
remount, although the disk had recovered and all records had committed.

The second answered such recalls with an error. A third tester (a model) showed that the host still confirmed new files, which other hosts then read as empty.
A stale read is worse than a wait, so that was undone.

**Cost.** None. The status shows only the age of the backlog, and the log has the error.

**Test.** `UnreadableJournalTest` expects the wait, and the commit after it. No test covers the recall after a failed write.
