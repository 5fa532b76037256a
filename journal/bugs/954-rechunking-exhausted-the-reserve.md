# Re-chunking exhausted the reserve

**Found by** an independent tester (a model). After scattered overwrites of an image of 150 MiB on nodes of 256 MiB, a returning host needed 85 s to commit 8 MiB.

**Cause.** The re-chunker checked for a full pool only before each range, and one range can cover a file. The old chunks go two epochs later.

**Fix.** It checks before each upload, and continues in a later pass.

**What remains.** It still takes the space that writers could use, so they can get `ENOSPC` until those epochs have run. `gc --wait` can exit 0 before the file is finished. Both have expected-failure tests.

**Test.** `test_rechunking_leaves_the_reserve_for_journaled_data`.
