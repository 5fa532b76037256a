# One unreadable sector prevented a node's start

**Found by** a model, as a lead. A simulated pool confirmed it; no real disk was tried.

**Cause.** A start scans the containers that have no checkpoint. Any read error in that scan counted as a failure of the whole disk, and a node needs one working disk.

**Fix.** A header block that fails three reads is skipped, as a damaged one already was. An unreadable record of the last group keeps its location, and is queued for repair.
The disk still fails with over 8 such blocks in one container, or with no readable one, which includes a container of a single block.

Only this scan skips blocks. The scan that precedes the removal of a container still fails, so a copy that becomes readable again has not been deleted.

**Cost.** A container with an unreadable header keeps its space. If that header becomes readable again and its chunks have no other copy, reads can fail until `gc --wait --scrub`.

**Tests.** `UnreadableSectorTest` and `ScanSkipsOnlyALimitedNumberOfPersistentlyUnreadableBlocks`. `AnUnreadableContainerOfOneBlockIsExpectedToFailItsDisk` shows what remains.
