# A clean stop discarded mapped stores, and reported success

On Linux 6.1 and 6.12, a job stored to a mapping, called `munmap`, and the host ran `umount`. The mount logged "all changes are committed", but 2,530 of 3,072 pages were zeros with a 4 MiB journal and a slow link, and 832 of 16,384 with the defaults. SIGTERM did the same, and on every kernel it discarded the dirty pages of a live mapping. An independent tester of the clients found it.

**Cause.** Before Linux 6.16, `munmap` returns once copies of the dirty pages are queued. Those requests do not keep the mount busy. The end of the superblock aborts the connection, which discards the unread ones, and the mount cancelled those that it had read. SIGTERM refused all requests at once.

**Fix.** On those kernels the mount holds a filesystem context of its own superblock from a read-write open until the last such handle's `RELEASE`, which the kernel sends after the replies to its writebacks. The context is no mount, so `umount` succeeds, but the connection outlasts it. At SIGTERM, the mount first writes all mappings back, for up to three quarters of `--stop-timeout`. If that fails, or an abort may have discarded writebacks, it says "stores to mappings may be lost" and exits 1.

**Rejected.** A writeback at the `GETATTR` or `STATFS` of umount(8) would miss the system call, and a store in between. Applying the requests that were already read would miss the unread ones. `fuseblk` needs a block device.

**Cost.** On the old kernels, the first read-write open after 200 ms without such a handle waits for a thread that makes three system calls, and the mount's exit can follow `umount` 200 ms later. If the journal is full and the hive is unreachable, the process stays after `umount` until the hive answers or it gets SIGTERM, because it does not learn of the unmount. SIGTERM now breaks write leases, as `drain` does.

**Tests.** The first three of `test_unmapped_stores.py`.
