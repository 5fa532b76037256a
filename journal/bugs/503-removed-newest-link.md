# A rename published a reverted file whose newest link was removed

**Found by** the author of [394](394-marks-of-reverted-files.md) (a model). After `ln job/log link; rm link`, an eviction and a mount, `mv job published` succeeded
without the exported bytes of `job/log`.

**Cause.** An inode names the directory of its newest link, also once that link is gone. The search for ancestors trusted it.

**Fix.** The search checks that the name still leads to the file. Otherwise its ancestors are unknown, as with several links. The new request `InspectEntries` reads
the names in batches and recalls no owner. Clearing the name at the unlink would not correct existing pools.

**Cost.** Until the acknowledgement, a rename of a directory takes one more request for each shard with reverted files. All such renames fail while one of these files has lost its newest link.

**What remains.** A reverted file still gives `EIO` after another host has rewritten it. The hive does not store when a file was last truncated, nor the journal when it
marked one, and a changed version alone may be an append to the reverted content. The error is the safe answer, and the acknowledgement ends it.

**Test.** `test_a_rename_above_a_reverted_file_fails_after_its_newest_link_is_removed` and its case of `RevertedTreeTest`.
