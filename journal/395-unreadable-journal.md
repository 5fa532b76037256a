# An unreadable journal blocked other hosts' reads

**Found by** an independent tester (a model), in the code. A unit test confirmed it: with `EIO` for each read of a journal that held the
only copy of a chunk, another host's read of that file had not ended after 20 s.

**Cause.** The upload was retried without limit, and the owner kept answering that it was draining. No error showed in the status. Since
[389](389-synced-records-after-a-disk-error.md), a recall also waited for such a record after a write error.

**Fix.** A chunk whose read fails is retried alone, once a second, so that it does not fail the batch of other chunks. After five errors in a row the
journal fails as it does for a write error. A recall then waits only for the records before the first chunk that the host cannot deliver, and
other hosts read the committed version. The retries continue, so the records commit if the disk recovers. Nothing is exported or dropped.

**Cost.** After 5 s of read errors, writes fail until the next mount.

**Test.** `UnreadableJournalTest` fails without the fix.
