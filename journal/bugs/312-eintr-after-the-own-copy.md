# A write after the caller's own copy got `EINTR`

**Found by** an independent tester (a model), as a regression of [320](320-copies-discarded-mapped-stores.md). On one host, about 1,100 of 1,500 `pwrite` calls failed after an
open with `O_TRUNC` and an unaligned `copy_file_range`.

**Cause.** The mount recorded the growth by such a copy as another host's. And the request confirmed the open of its source alone, so the kernel's size of the destination stayed unknown.

**Fix.** The copy records its own growth, and its request counts for both files. It has no cost.

**Test.** `test_write_after_the_own_copy_is_not_refused`.
