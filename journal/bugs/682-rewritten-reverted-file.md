# A reverted file gave `EIO` after another host had rewritten it (open)

**Found by** the author of [503](503-removed-newest-link.md) (a model). A host loses a write to a file in an eviction, and another host rewrites the file with `O_TRUNC`. The
first host could still not append to it or rename it.

**Cause.** Only a truncation on the same host ended the mark. Nothing ordered another host's truncation against the loss.

**A fix that was undone.** Ownership generations give that order without a clock. A truncation to size 0 stores in the inode the lowest generation on which the content can still depend, and
the mark stores the generation of the lost changes. Before it reports `EIO`, the host reads the inode, and drops the mark if the first is higher. A truncation before or during
the lost ownership, a partial one and an append all leave the mark.

A log index of the time of the marking would miss the usual case, in which the job is repeated before the host returns.

**Cost.** A few bytes in a truncated inode, and one request before each such `EIO`.

**What remains.** The superblock has room for the generations of 64 marked inodes. After a further mount the others keep the error until the acknowledgement, as does a file whose only lost
records are damaged or change names, and a directory that was marked.

**Why it was undone.** An evicted host goes on confirming writes under its old generation, also after the other host's truncation. A reviewing tester (a model) showed that its `rename` then published the file
without those bytes. Only clocks could order the two, and a needless `EIO` is the lesser fault.

**Test.** `test_an_append_succeeds_after_another_host_has_rewritten_a_reverted_file`, expected to fail.
