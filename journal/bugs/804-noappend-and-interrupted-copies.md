# `RWF_NOAPPEND` of a hidden caller, and the count of an interrupted copy (open)

**Found by** independent testers (models); see [301](301-ring-append-overwrote-data.md) and [320](320-copies-discarded-mapped-stores.md). We read `fs/fuse/file.c` of Linux 6.18 for a fix, and built none.

**`RWF_NOAPPEND`.** `generic_write_checks` replaces an append's offset with the kernel's size, and the request has the descriptor's flags, not the call's. So an ordinary append and an `RWF_NOAPPEND` write at that size
send equal requests, under the same lock. No reply restarts the call. The mount could refuse both, but then each ordinary append after another host's would fail once, and a program that does not repeat it would lose its record.

**An interrupted copy.** `fuse_copy_file_range` permits these answers for a partial page that a mapping may dirty:

| Answer | Result |
|---|---|
| A count | `truncate_inode_pages_range` discards that page with its stores. A shorter count still covers the first page. |
| `EOPNOTSUPP`, with nothing copied | The count is exact, but other hosts and a power cut see parts of a small copy, which the history audit rejects. |
| `EOPNOTSUPP`, after the copy | Today's answer. A signal can end the kernel's own copy early. |
| `EOPNOTSUPP`, and hold the writes until the last | No request follows an interruption, so the writes that the call has reported would stay unapplied. |

**Tests.** `test_hidden_write_can_override_the_append_flag_at_an_outdated_size` and `test_an_interrupted_small_copy_reports_what_it_has_copied` are expected to fail.
