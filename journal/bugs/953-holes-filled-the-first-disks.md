# Holes filled the first disks

**Found by** an independent tester (a model). In a full pool with disks of 256 MiB, 550,000 punched holes or written blocks of zeros left no free byte, and the pool stopped as in [844](844-metadata-filled-the-first-disks.md).

**Cause.** Each hole splits an extent. `fallocate` checked no space, and zeros make no Offer, from which a host learns that the pool is full.

**Fix.** Both check the space for metadata, as clones do.

**Cost.** While a first disk is nearly full, only truncation and removal free space, and no hole punch.

**Test.** `test_the_reserve_admits_no_holes`.
