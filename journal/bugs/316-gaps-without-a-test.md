# The remaining gaps of pages, and which of them a test shows

`test_known_issues_writes.py` shows a refused write in a mapping, a refused write that a writeback stores, `RWF_NOAPPEND` from a hidden caller, the position of io_uring,
a `stat` behind a waiting write, and a second `EINTR` for `RWF_APPEND`.
`test_failed_writes.py` waits for the bytes of a killed write in a mapping before the process ends. The other gaps of [the known issues](../../docs/reference/known-issues.md) have no such test:

| Gap | Why it stays | Why no system test shows it |
|---|---|---|
| A hidden reader is descheduled for 250 ms | Only its `close` proves the end of its call. Waiting for that stops each log beside `tail -f`, which [242](../decisions/242-blocking-growth.md) tried. Failing its `GETATTR` would fail each read at the end of a file. | The call takes the page and the size with no fault, lock or request in between, so no process can stop it there. The kernel seeds show it ([310](310-file-position-of-io-uring.md)). |
| `sendfile` by an unknown thread | [303](303-readers-of-a-dropped-last-page.md) | The same. A pipe holds a page, but with the length that it had. |
| A read that sleeps for a page that an append has locked | [303](303-readers-of-a-dropped-last-page.md) | The append must lock that page between two steps of the read. We found no way to force that. |
| The 100 ms of a mount that cannot reach its nodes | The drop may be slow, or blocked by the write's own page lock, and only a probe tells which. Waiting would deadlock in the second case, which is the usual one. An error would follow a write that is already applied, and refusing it earlier would fail most appends that take turns. | It needs a drop and a `READ` between a write's copy and its request, and then a thread of the mount that is descheduled for 100 ms. The model has not shown it either ([304](304-a-readers-page-lock.md)). |
| The size rises as the lock's holder is killed, or after the 100 ms for which a refused write corrects the size | A killed caller must end, and the refused write may hold the page that the store waits for. | It needs a thread of the mount that is descheduled just before its notification. |
| The size rises without the lock on a mount that cannot reach its nodes | Otherwise no file with a cached writer could follow another host's growth there. | A test is possible, with an unprivileged mount whose mount point is covered. We had no time for it. |

So three timeouts still decide a byte in a race: the 250 ms, and the two of 100 ms. [662](662-timeouts-that-decide-a-byte.md) has since removed that of the refused write, and [661](661-writeback-before-a-refused-write.md) the writeback of a refused write.
