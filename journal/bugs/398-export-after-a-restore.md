# An export after a restore of the pool had unmarked zeros

**Found by** an independent tester (a model). One append committed after a backup, and the next was synced while the nodes were down. After the
restore, the running host exported the file with zeros in place of the first, and without `.incomplete`.

**Cause.** The host compared the refused record's predecessor with the highest watermark that it had seen, not with the restored shard's. The
export after an eviction made no comparison at all.

**Fix.** A refusal for the predecessor marks the export, and so does a first record that does not follow the evicted journal's watermark. The
running host still fails its writes until the next mount, because the state of its other files may be ahead of the hive too. There is no cost.

**Test.** Both cases of `test_export_after_restore.py` fail without the fix.
