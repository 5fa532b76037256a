# The audit found no cause for a reported loss (no bug)

`test_promises_hold_under_journal_faults` failed once with "the drain of host-0 reports a loss without a cause". The host had logged 112 damaged bytes and "journal damage affects /<inode N>", and exported nothing.

The drain was right: the audit had flipped a bit of a synced record. The audit reads the affected paths from that log line, but its pattern ended a path at a space. So it missed each inode that has no known name,
and such a line was the only cause in that run. The pattern now takes the whole path. That also makes the opposite check stricter, which requires a reported loss for each affected path.

The run's history was deleted, like those of [earlier failures](1802-link-count-under-a-removed-name.md). A failed test now leaves its history and logs in `build/failures/`.
