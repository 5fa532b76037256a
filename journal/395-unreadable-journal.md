# An unreadable journal blocked other hosts' reads

**Found by** an independent tester (a model), in the code. A unit test confirmed it: with `EIO` for each read of a journal that held the
only copy of a chunk, another host's read of that file had not ended after 20 s.

**Cause.** The upload was retried without limit, and the owner kept answering that it was draining. No error showed in the status. Since
[389](389-synced-records-after-a-disk-error.md), a recall also waited for such a record after a write error.

**Fix.** A chunk whose read fails is retried alone, once a second, so that it does not fail the batch of other chunks. While the next record of a shard
has a chunk with five errors in a row, the host answers recalls that it cannot finish with an error. Other hosts then read the committed version, as for
a silent owner. The records commit once the disk recovers, and nothing is exported or dropped.

A first version failed the journal instead, as for a write error. Another tester (a model) showed that the host's reads and unlocks then failed until a
remount, although the disk had recovered and all records had committed.

**Cost.** None. The status shows only the age of the backlog, and the log has the error.

**Test.** `UnreadableJournalTest` fails without the fix.
