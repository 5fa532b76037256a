# A late size store undid the truncation of an open

**Found by** an independent tester (a model); [550](550-truncating-opens-block-a-read.md) has the symptom.

**Cause.** A trace showed a `NOTIFY_STORE` of the old size that ended after the reply to an open with `O_TRUNC`. The opener had set the size to 0, and the store raised it again.
A reader then asked for a page beyond the true end, and that `READ` awaited a lower size. A writer took the inode lock and awaited the page, and the kernel accepts no lower size during its call.

**Fix.** Such an open waits for a store in progress, as `SETATTR` already did.

We kept `FUSE_ATOMIC_O_TRUNC`. Without it, an `OPEN` lacks the flag. It could then not rewrite a reverted file, and would give a direct descriptor instead of awaiting the ownership.

**Cost.** That wait, usually under a millisecond.

**Test.** `test_truncating_writers_block_no_reader` now has 8 files with 8 processes each, and failed in both runs without the fix. With a similar script, at least 8 of 12 files stalled within 8 s
before the fix, and none of 16 after it.
