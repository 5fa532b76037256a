# `ENOSPC` on a disk with free bytes throttled the pool

**Found by** an independent tester (a model). One node of five got `ENOSPC` for its containers while `statfs` showed space, as
with exhausted inodes. A file of 24 MiB took 25 to 30 s to commit, and no warning named the disk.

**Cause.** [366](366-unwritable-last-disk.md) left `ENOSPC` to the space reports, which knew nothing of it. The node was neither
full nor unwritable.

**Fix.** `ENOSPC` counts as a failed append while the node reports space for uploads.

**Cost.** It spread [a stall](522-unwritable-majority-lost-its-leader.md) to `ENOSPC`. A disk that is really full is reported as before.

**Test.** `FailedAppendTest` with `ENOSPC`.
