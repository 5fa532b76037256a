# A file's change time moves back after the removal of one of its links

**Found by** an independent tester (a model). A host writes a file, and within a second removes or replaces another link of it, in a directory that it does not own.
Once the write commits, the change time falls back to that of the write.

**Cause.** A removal did not wait for the file's uploads, and the write's record assigns its own, earlier time.

**Fix.** If the file has several links, the request first waits for its writes, as `link` does under the same locks. An error of that wait does not fail the removal.

**Cost.** Such a removal holds its directory during the upload, for up to 5 s. Without that timeout, it blocked the directory for as long as the chunks could not be stored.

**Still open.** After that timeout the time can still move back. In a full pool the removal does not wait, because it may be what frees the space. To apply the later of the two times would change the effect of a log entry,
and so needs a [new format](../../docs/development/formats/evolution.md). It must still reset a future time ([411](411-clock-read-before-a-wait.md)).

**Superseded** at node level 1 by [1202](1202-records-keep-a-later-change-time.md).

**Tests.** `test_link_removals.py`.
