# `fsck` named intact snapshots as damaged

**Found by** an independent tester (a model) of backups. After a small file had lost a chunk and was removed, `fsck` listed every earlier snapshot, also those from before the file. The remedy for a damaged snapshot is its removal.

**Cause.** The audit attributed a version to all snapshots since the row's previous version. A new inode has no "absent" version, so that reached back to the oldest snapshot.
A test for other cases showed a second one: the extent pages of a file that was unlinked and still open counted for a snapshot that lacks the file.

**Fix.** A version counts only if a read of the snapshot reaches it. The audit asks the functions of those reads whether the snapshot has the inode, and whether that inode's map includes the page.

**Cost.** One read of an inode for each snapshot that a damaged page may belong to.

**Test.** Both cases of `tests/system/test_damaged_snapshots.py` fail on 0.4.0.
