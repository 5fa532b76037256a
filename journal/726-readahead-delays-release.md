# Pending readahead keeps a closed file's lock and ownership (open)

**Found by** an independent tester (a model). At 1 MiB/s, another host's `ln` got `EBUSY` after the close, and its `flock` waited up to 71 s.

**Cause**, inferred from a control without readahead: asynchronous `READ` requests hold the kernel's file, so `RELEASE` follows them. `FLUSH` does not tell whether a close is the last.

**No fix has been attempted.** Without `FUSE_CAP_ASYNC_READ`, the reader would wait for its readahead instead.

**Test.** `test_known_issues_readahead.py`, an expected failure.
