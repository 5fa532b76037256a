# An appended disk left the pool full

**Found by** a reviewer (a model). A disk of 512 MiB with 130 MB of metadata was filled with files. After the advised remedy, an appended disk, writers still got ENOSPC.
This was a regression of [844](844-metadata-filled-the-first-disks.md).

**Cause.** A node counts as full while its first disk lacks the key-value store's workspace. Journaled data can use that space, and nothing moved live containers to another disk.

**Fix.** Compaction moves containers off the first disk, starting before the node counts as full. It never writes them to that disk again, even if the others fail.
`pool_full` names a first disk that is the cause.

**What remains.** A first disk that metadata or another program fills still stops writers, as any full node does. If a majority continued instead, metadata would
fill that disk, and its node could no longer delete anything, as in 844. That is worse than `ENOSPC`.

**Cost.** The moved bytes are read and written once more. While writers are refused, a restarted node starts the GC epoch that its containers need at once.

**Test.** `test_an_appended_disk_frees_the_reserve_of_the_first_disk`.
