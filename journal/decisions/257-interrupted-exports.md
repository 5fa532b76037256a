# Interrupted exports

A salvage, and an export of refused records, write to `/lost+found` under a new journal id that exists only in memory. After a
crash the repeat took another id. The first kept its Prepares and its `.partial` files until `host forget`.

| Option | Outcome |
|---|---|
| Derive the id from the journal, and reuse it | Rejected: an image of the disk derives the same id, which may be a running host's by then. |
| List the ids in the superblock | Rejected: it changes the journal format, and the number of concurrent exports has no small bound. |
| End an export after a timeout | Rejected: an export may rightly wait for space or for a shard. |
| An export registers with the id of the journal that it exports, and a later mount epoch of that journal ends it | Chosen. Every mount and every salvage attempt already registers a new epoch, also when evicted. |

Ending an export is safe at any time: the records stay in the journal until it has finished, their chunks are protected by the
journal's own Prepares, and each attempt offers them again. It fences the export by one epoch, and does not evict the id, because
another copy of the journal may adopt that id two epochs later. If one has done so, nothing is released. Without that
check, a test loses a synced append.

An export of refused records that fails with an error keeps what it holds until the host's next mount.
