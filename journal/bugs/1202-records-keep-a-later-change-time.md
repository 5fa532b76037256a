# An overtaken record moved a file's change time back

**Problem.** The removal of a link is a request, and overtakes the file's uncommitted records, so that it can free space in a full
pool. Each record then assigned its own, earlier change time. [943](943-change-time-after-an-unlink.md) made the removal wait for up
to 5 s, which left the bug in a full pool and after that timeout. Records of `chmod`, `ftruncate` and `fallocate` had the same fault.

A record cannot simply keep the later time, because a change must reset a time that a wrong clock has put into the future.

| Option | Verdict |
|---|---|
| An extension of `WriteOperation` with the change time that the host had observed | Rejected. It changes the journal's format, so it needs both feature levels. One record joins many writes, so the value would have to pass through the write buffer, the chunker and the division of records. It also misses the attribute records. |
| A record with the removal's time, appended after the reply | Rejected. A full journal cannot take it, and a crash can lose it. |
| A flag of the commit: its records keep a later change time. A host that moves a change time back appends a record that sets only that time, and such a record is exempt. | Built. The journal is unchanged, so node level 1 suffices. |

At node level 1 the removal no longer waits. A mount of 0.3.0 sends no flag, and gets the old rule. A journal that 0.3.0 wrote has no
resetting records, so after its replay a future time lasts until the file's next change.

**Tests.** `ChangeTimeTest` for four kinds of record, in both directions, and `test_link_removals.py` in a full pool.
