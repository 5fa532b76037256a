# A host's own truncation discarded its mapped stores

**Found by** an independent tester (a model). A host that had yielded a file took its exclusive lock, stored to a mapping, and
extended the file. `msync` failed with `ESTALE`, and the store was gone.

**Cause.** Without the ownership, a truncation is a request to the hive. Its reply has a new size and modify time, which the
inode cache cannot tell from another host's write. So the dirty pages counted as outdated.

**Fix.** If a descriptor could have a writable mapping, a truncation first acquires the ownership, and is then a local change.
Writing the pages back first is impossible: `fuse_do_setattr` blocks writebacks until the reply.

**Cost.** One more request to the hive. The host keeps the file until another one asks for it.

**Test.** `test_truncation_of_a_yielded_file_keeps_stores_under_its_lock` in `test_mapped_stores.py`, by descriptor and by path.
