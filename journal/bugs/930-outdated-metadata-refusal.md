# An outdated refusal of metadata blocked a disconnected host

**Found by** a reviewer (a model). A host committed while a first disk was nearly full, the disk recovered, and the host was then partitioned.
`fsetxattr` on an open, owned file blocked, and so did that file's writes. A regression of [844](844-metadata-filled-the-first-disks.md).

**Cause.** Only a Commit reply cleared `is_metadata_full_`, and `CheckMetadataSpace` waited for one without a timeout.

**Fix.** It waits at most 1 s, and drops a report that is over 5 s old.

**Cost.** If no Commit is answered for 5 s, the host journals new metadata until the next reply. Before that, such calls get ENOSPC after 1 s.

**Test.** `test_an_outdated_refusal_does_not_block_a_disconnected_host`.
