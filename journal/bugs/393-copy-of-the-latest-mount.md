# A copy of a journal released the original's files

**Found by** the author of entry 208, who judged it undetectable. An independent tester (a model) showed it on a running cluster: a journal is copied
while mounted, the host syncs an append while cut off and loses power, and the copy is mounted. It released the file, so the original could only
export its append.

**Cause.** The copy's bytes are exactly what a power cut at that instant leaves. No shard has seen anything that the copy lacks.

**Fix.** The evidence has to come from outside those bytes. The superblock stores checksums of the file's inode number and birth time, which a copy of
the file changes, and of the firmware's UUID, which a disk image on another machine changes. If one differs, the mount forgets the nonces of
earlier mounts, and the shards then treat it as they treat any outdated journal: its records commit, and its files stay locked.

`/etc/machine-id` is part of an image, and changes at each boot of a host with a volatile root. The device number changes between boots. A round trip in
each `fsync` would be exact, but ends writing without the hive.

**Cost.** A dead host's journal that is copied, or moved to another machine, commits as before, but its files stay locked until the operator evicts or
forgets the old id.

**What remains.** A snapshot of the block device keeps the inode. On the same machine, or where the UUID is unreadable, it still passes for the original.
Nothing that the mount can read differs then. The check of the UUID has no test, since all hosts of a test share one machine.

**Test.** `test_a_copy_from_the_latest_mount_releases_nothing` fails without the fix.
