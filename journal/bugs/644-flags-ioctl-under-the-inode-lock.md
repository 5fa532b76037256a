# `FS_IOC_SETFLAGS` got `ESTALE` after another host's append

**Found by** a reviewing tester (a model), as a regression of [308](308-growth-after-a-lock-timeout.md). The call delayed the file's readers for 4 s, and then failed.

**Cause.** It sends `OPEN` under the inode lock. That awaited the new size, which awaited the lock, because nothing proved who held it.

**Fix.** A caller that `/proc` shows in `FS_IOC_SETFLAGS` or `FS_IOC_FSSETXATTR` counts as the holder. A mount that may not trace its callers behaves as before.

**Test.** `test_ioctl_that_opens_under_the_inode_lock_gets_no_estale` fails without the fix.
