# Drops of pages lost a direct read into a mapping

**Found by** a developer (a model), from the lead in [563](563-drain-omitted-mapped-stores.md). A process read another file with `O_DIRECT` into a shared mapping.
The read and `msync` succeeded, but neither the mapping nor the file had the bytes. Our tests read from a paused mount, so the pages stay pinned for as long as needed.

**Cause.** `invalidate_inode_pages2_range` removes a page whatever its reference count. The read then fills a page that belongs to no file. Nothing shows a pin to the mount,
so it must not drop a page that is current.

| Drop | Lost the bytes | Now |
|---|---|---|
| The `close` of a writable descriptor by any killed process, or any hidden one | Yes | Only after a gap in the request ids, which each withdrawn request leaves |
| A seek or `utimensat` whose writeback took over a second | Yes | The timeout covers only the open of the mount's own node. |
| The same calls of a lease's holder | Yes | No drop. The seek reports no holes, and a later writeback may replace the time. |
| An unlock without the ownership, and a yield | Yes | `fsync` on the mount's own node, which followed the drop anyway |
| A change of the size by `truncate` | Yes | `fuse_do_setattr` itself drops all pages if the reply changes its size. For growth from a page boundary, the mount now raises the size first. Otherwise it is open: the old last page may have stores beyond the size. |
| A punched hole, a copy or a direct write in the same page | Yes | Open. The page is outdated, and the kernel drops it too. |
| Another host has had the ownership | Yes | Open. The host does not know which pages are outdated. |
| Those three calls in another page; cached writes, also extending ones; `fallocate`; opens, reads and locks; `chmod`, `link`, `fsync` | No | |

`NOTIFY_STORE` could update an outdated page in place, but would overwrite the read's bytes too. Failing `msync` after each drop would fail nearly all programs that map a shared file.

**Cost.** A seek now waits for the whole writeback, as it did for the drop. POSIX permits both answers that the holder of a lease gets, but they are less exact; so are those of a mount that cannot reach its nodes.

**Tests.** `test_pinned_pages.py` fails without the fix for each of the first five rows. `test_known_issues_pages.py` has the open cases.
