# Each close sends `FLUSH`

This closes [944](944-close-of-a-reader-keeps-locks.md), with its first attempt: an application's descriptor never gets `FOPEN_NOFLUSH`.

A `close` that keeps `fcntl` locks is a wrong answer. The price is a stall: before Linux 6.16, a reader's `close` takes the inode lock, and so waits while a write of the same host awaits another host's file.
That lasts at most `--write-wait`. We prefer the stall.

**Test.** `test_reader_close.py`.
