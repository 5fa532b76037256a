# Metadata filled the first disks, and the pool stopped

**Found by** an independent tester (a model). In a full pool with disks of 512 MiB, 2,000 large xattrs or 32,000 symlinks left no free byte. `rm` and `gc --wait` hung, and no node started again.

**Cause.** Only uploads checked for space. And the choice of a disk for containers ignored its reserve.

**Fix.** Each node reports the level of its first disk. A metadata leader then refuses new inodes, links and xattrs, and tells hosts in each Commit reply,
so that they journal none. Containers fill the first disk last.

**Failed attempt.** With a fixed threshold, RocksDB still filled the disks after the refusal. The threshold now includes what its flushes and compactions need.

**Cost.** A busy leader asks its replicas every 300 ms. One node whose first disk is nearly full stops creates and writes, whatever its other disks have.

**What remains.** The level is up to 1.3 s old, and journal replays are not refused, so either can still fill a small disk. A node does not start on a full one.

**Test.** `test_metadata_space.py`.
