# An append or a truncation succeeded on a file that an eviction had reverted

**Found by** the history audit, as 898 zeros after a confirmed `close` (entry 252). We then changed the checker and the documents to
accept it. That was no fix.

**Cause.** A loss made the file's descriptors stale and failed its first `rename` or `link`, but a process that had closed the file could
open it again, or truncate it by path, and continued on the committed version. A salvage at the start of a mount marked no file at all.

**Fix.** An `open` for writing, a truncation and any attribute change of such a file fail with `EIO`, like `rename` and `link`. The error no
longer ends when it is reported, since the first caller may not be the one that lost the changes. It ends with a truncation to size 0,
which is how a job starts again, or with `hivefs drain --acknowledge-loss`. A salvage at the start of a mount marks the files of its records.

A first version let the acknowledgement end every error. The simulator, whose workload acknowledges at any time, then failed 22 of 157 seeds: a
running job's rename published a reverted file. So the first `rename` or `link` still fails after an acknowledgement.

The checker again rejects zeros in a rewritten file, and derives no result for a change of lost content. It still derives the results
of removals and of truncations to size 0, which are allowed.

**Cost.** Until the acknowledgement, that host cannot append to the affected files, a shared log among them.

Entry [394](394-marks-of-reverted-files.md) made the marks durable.

**What remains.** An eviction can still leave the first part of an append in the live file, with the whole append in the export. The kernel splits one `write`
into several requests and does not say which is the last. Holding back each part until the next `fsync` or `close` would break the
visibility of a writer that does neither.

**Test.** `RevertedFileTest.EachChangeFailsUntilTheLossIsAcknowledged` fails without the fix, for a running and for a new mount.
