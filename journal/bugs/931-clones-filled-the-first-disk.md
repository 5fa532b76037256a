# Clones filled the first disk

**Found by** a reviewer (a model). While `mkdir` got ENOSPC, repeated `copy_file_range` into an existing file left no free byte on a disk of 512 MiB, and `gc --wait` hung.

**Cause.** A clone adds extents but uploads nothing, and [844](844-metadata-filled-the-first-disks.md) did not refuse it.

**Fix.** `FileContent::CloneFrom` calls `CheckMetadataSpace`. A copy that is refused midway returns a short count.

**Cost.** None while the first disks have space.

**Test.** `test_the_reserve_admits_no_clones`.
