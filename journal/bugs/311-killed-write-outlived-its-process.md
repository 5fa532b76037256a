# The bytes of a killed write outlived its process

**Found by** our own `test_write_that_is_killed_before_its_request_leaves_no_bytes_in_a_mapping`, once, on a busy machine: a mapping showed the bytes after the process had ended.

**Cause.** The `FLUSH` of a killed process drops those pages ([241](../decisions/241-bytes-of-failed-writes.md)), but did so after its sync and the end of its locks. If those took over 300 ms,
the mount answered the dying caller first.

**Fix.** The drop runs beside the sync, and the early answer waits for it, unless another unanswered write or truncation may be blocking the drop.

**Cost.** A killed writer can end later, by the time of that drop.

**Test.** The new case `slow_close` of that test fails without the fix.

Two other tests had races of their own. `test_writeback_does_not_store_a_cancelled_write` relied on a `stat` to await the drop of outdated pages, of which there were none until
[310](310-file-position-of-io-uring.md); it now opens the file. `test_an_unaligned_copy_needs_no_space` failed in 2 of 4 runs, because its `close` rightly reported a full journal; it now frees space first.
