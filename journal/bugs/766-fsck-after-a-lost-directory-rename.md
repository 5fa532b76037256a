# `fsck` named intact files after a lost rename of a directory

**Found by** an independent tester (a model). Backups of different times undid a swap of two directories on only one of the two shards. `fsck` listed intact files as damaged, also after `--repair`.

**Cause.** Paths came from the name in each directory's inode, and the audit compared only its parent with the entry.

**Fix.** The audit compares the name too, so the repair corrects it. Before that, `fsck` takes each ancestor's name from its parent's entries, and prints an inode number if there is none.

**Cost.** One more request to each shard for the report. `host list` and exports show the old name until the repair.

**Test.** `tests/system/test_fsck_after_restore.py`.
