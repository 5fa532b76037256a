# A write after an interrupted copy was skipped

**Found by** an independent tester (a model), as a regression of [320](320-copies-discarded-mapped-stores.md). A signal ended a small unaligned `copy_file_range`, and another host overwrote
that range. A later `pwrite` of the copy's bytes then succeeded, was synced, and changed nothing.

**Cause.** The mount still expected the kernel to repeat the copy, and compared the write with its cached view of the file, without the ownership.

**Fix.** Only the owner skips an equal write. The expectation also ends with a remote change, and with the last cached writer. It has no cost.

**Test.** `test_write_after_an_interrupted_copy_of_the_same_bytes_takes_effect`.
