# A mount skips unreadable journal blocks that it does not need

Recovery reads 64 MiB past the last entry, and one bad sector anywhere in that range failed the mount, although it held nothing.

| Rule for skipping a block | Result |
|---|---|
| Any block after the superblock's synced position | Rejected. If the newest superblock is lost, such a block can hold confirmed entries, which would then be dropped as a torn tail. |
| Read it as zeros, and skip it if it lies after the recovered end | Rejected. Zeros in the last group make that group look torn, so the end moves before the block. |
| Skip it if it lies after the readable bytes where the next header would start | Chosen. Entries are contiguous, so the sequence of entries provably ends before the block. |

The one block that directly follows the last entry still fails the mount. A copy of a superblock is skipped if the other copy in its slot is intact.

A running mount that cannot read an uncommitted chunk now reports it, as the warning `host_journal_unreadable`. Other hosts still wait for that file.
No command exports it while the mount runs: the operator stops the mount and overwrites the block, as the runbook says.

**Tests.** `test_unreadable_journal_block.py`, `UnreadableJournalTest`.
