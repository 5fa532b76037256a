# A snapshot mount that root has remounted accepts stores to a mapping (open)

**Found by** an independent tester (a model) of the assumptions about outside software. After root's `mount -i -o remount,rw`, a store to a shared mapping changes the bytes that the host's other processes read. The snapshot itself is unchanged.

**Cause.** A snapshot mount has the kernel stop sending `OPEN`, so only the mount's read-only flag refuses an open for writing. Neither `mmap` nor a store sends a request.

| Option | Result |
|---|---|
| Answer each `OPEN` | Exact, but each open of a toolchain's file costs requests again, which removes the purpose of these mounts. Not built. |
| Drop the pages after the refused writeback, or reset the flag when the mount table changes | Readers see the bytes until then. Not built. |
| Lock the flag: create the mount in a child process, let that enter a new user namespace, and attach an `open_tree` copy from there | With a tmpfs on Linux 7.3, root's `remount,rw` then failed with `EPERM`, and `remount,ro,noexec` worked. A change of the access time flags failed too. |

The third option would be exact at no cost for an open, and is the one to continue. It is not in the product yet: it also locks `nosuid` and `nodev` unless they are set afterwards,
needs user namespaces on the host, and has not been tried with FUSE, on Linux 6.1 or with the replacement of a dead mount.

**Test.** `tests/system/test_known_issues_snapshots.py` is an expected failure.
