# A waiting cached write blocked each `stat` of its file (partly open)

**Found by** a reviewing tester (a model); [645](645-growth-behind-a-cached-write.md) has the cause and an attempt, which we rebuilt.

**Fix.** After 250 ms without the ownership, `UnblockUpdates` waits until the write's pages are dropped, or its last one is not up to date. The delay decides no byte. From then on:

- Invalidations omit that page, unless a `READ` shows that the write has not locked it. One that is already blocked there is repeated, and counts as a drop in progress until it ends.
- Without `O_APPEND`, the size may rise. That permission ends before the write applies, fails or is cancelled, and its reply waits for a size that is still rising.
- If its offset was no size of the kernel before, the later sizes do not make it look like an append, so it gets no new `EINTR`.

**Cost.** Each growth that ends in the locked page leaves a thread blocked until the write ends.

**A regression.** That count had no limit: a reviewing tester (a model) saw 1,186 threads after 15 s of one-byte appends with a `stat` after each.
`FileUpdater` now counts the blocked size stores of the mount. From 32 on, a waiting write permits no growth, so callers wait for it as they did before.
`test_growth_beside_a_waiting_write_has_a_thread_limit` covers the limit and its release.

**What remains.** The limits of 645: a read of the locked page, growth beside an append or beyond that count, and a lower size. A dirty page of the write also blocks updates, because its writeback awaits the write's outcome.
`test_waiting_cached_write_delays_no_call` is expected to fail.

**Tests.** The `test_waiting_cached_write_*` cases of `test_updates_beside_writes.py` fail without the fix.
