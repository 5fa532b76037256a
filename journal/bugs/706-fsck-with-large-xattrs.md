# `fsck` failed on directories with large xattrs

**Found by** an independent tester (a model). With 1,200 directories of 120,000 bytes of xattrs each, `fsck` exited 1: "message of 122862464 bytes exceeds the limit".

**Cause.** `InspectInodes` returned up to 1,024 whole inodes. Path reports and the handling of refused records used the same page size.

**Fix.** A request has at most 128.

**Cost.** Eight times as many requests.

**Test.** `test_directories_with_large_xattrs_are_clean`.
