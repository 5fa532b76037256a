# A writeback replaced a later modify time

**Found by** an independent tester (a model). After a store to a mapping, `futimens` and `fsync`, the file had the time of the `fsync`.

**Cause.** `fuse_do_setattr` writes dirty pages back first only with the writeback cache, which the mount does not use. A
writeback request has no time, so the mount uses its clock.

**Fix.** A change of the modify time first writes the earlier stores back, [as a seek does](321-sparse-copies-omitted-mapped-stores.md).
Leaving the time alone at a writeback would hide mapped stores from `make` and `rsync`.

**Cost.** Beside a read-write descriptor, `utimensat` waits for the file's dirty pages.

**Test.** `test_a_writeback_does_not_replace_a_later_modify_time` in `test_mapped_stores.py`.
