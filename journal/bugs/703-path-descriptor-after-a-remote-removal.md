# An `O_PATH` descriptor lost a file that another host removed

**Found by** an independent tester (a model), and left open in [456](456-path-descriptors-of-unlinked-files.md). After a GC pass, reopening the descriptor gave `ESTALE`. A bind mount of a file holds its node in the same way.

**Cause.** Such a descriptor only keeps the kernel from forgetting the node, and so does the outdated name in its cache.

**Rejected.** Storing each name and detaching it. That notification names no node, so it can hit the file or directory that has replaced the removed one. Its `/proc/self/exe` or `getcwd` would then fail,
and its submounts would go. That is worse than this bug.

**Fix.** Linux 6.18 has `FUSE_NOTIFY_PRUNE`, which drops the unused entries of a node and takes no directory's lock. The host sends it for each orphan that the leader asks about, and reports the nodes that remain as open.
A late `FORGET` only keeps a file until the next pass. Older kernels refuse the notification, and keep the bug.

A reviewing tester (a model) showed that an inotify watch then kept the file. The mount now gives such a node its link count of 0 and prunes it again, which ends the watch as on ext4. That needs `CAP_DAC_READ_SEARCH`; without it, the watch keeps the space.
The test's last check had used `logical_bytes`, which omits orphans.

**Cost.** The host's answer waits for a node that is in use: a second the first time, and then 100 ms.

**Test.** `test_path_descriptors.py` with `host_index` 1, which is expected to fail on older kernels.
