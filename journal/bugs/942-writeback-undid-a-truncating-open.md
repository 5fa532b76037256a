# A writeback undid an open with `O_TRUNC`

**Found by** an independent tester (a model). A process stored through a mapping, opened the file with `O_TRUNC`, and wrote a line, while another one opened it for reading.
In 15 of 55 rounds with 8 MiB, all hosts then read the stored bytes behind that line.

**Cause.** The kernel blocks writebacks during a `SETATTR` of the size, but not during such an open. A reader's open starts one.
If its request was applied after the truncation, it extended the file again.

**Fix.** A writeback never extends a file: its bytes beyond the size are omitted, as the kernel does itself once it has that size.
The open also writes the dirty pages back before it truncates, so that no earlier store can reach a range that a later call adds.
We did not mark the whole file as a missed write instead: that would discard later stores if a page stayed cached without a `READ`.

**Cost.** If a descriptor of the file permits a writable mapping, the open waits for the writeback of bytes that it then removes. In a full pool, that writeback can fail ([987](987-truncating-open-failed-an-fsync.md)).

**What remains** (from the code; not seen). A store during the open dirties its whole page. If another call extends the file over that page before its writeback arrives, the page's older bytes return too.

**Tests.** `test_a_writeback_does_not_undo_a_truncating_open` and `WritebackDoesNotExtendTheFile` fail without the fix.
