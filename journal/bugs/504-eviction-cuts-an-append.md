# An eviction can leave the first part of an append

**Found by** the history audit ([392](392-continuing-on-a-reverted-file.md)). A host syncs one append of 3 MiB over a slow link, fails and is evicted. The live file has
only its first part. The export has all of it, and the host's drains and further changes of the file fail.

**Cause.** The kernel divides a `write` into requests, and does not say which is the last. A record holds whole requests, and commits once its chunks are stored.

**Options that were rejected**, by analysis:

| Option | Why it fails |
|---|---|
| Commit only at an `fsync` or `close`. | A writer that does neither stays invisible, and a write can be larger than the journal. |
| Hold back a request that ends on a page boundary until the next one. | It may be the last, so only a timeout could release it. |
| Let the eviction truncate to the last known end of a call. | That takes committed bytes from hosts that have read them, among them whole appends that end on a page boundary. |
| Commit all records of one `fsync` together. | The first ones can have committed before the `fsync`. |

Entry [684](684-unfinished-appends.md) has the fix, and the kinds of write that it omits.
