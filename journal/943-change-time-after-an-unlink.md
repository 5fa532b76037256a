# A file's change time moves back after the removal of one of its links (open)

**Found by** an independent tester (a model). A host writes a file, and within a second removes or replaces another link of it, in a directory that it does not own.
Once the write commits, the change time falls back to that of the write.

**Cause.** A removal does not wait for the file's uploads, and the write's record assigns its own, earlier time.

**No fix was built.** These options are known:

| Option | Drawback |
|---|---|
| Apply the later of the two times | It changes the effect of a log entry, and so needs a [new format](../docs/formats/evolution.md). It must still reset a future time ([411](411-clock-read-before-a-wait.md)). |
| The removal waits for the writes | It would hold the directory's lock during an upload, and fail in a full pool. |

**Test.** `test_the_commit_of_a_write_keeps_the_change_time_of_a_later_unlink` is expected to fail.
