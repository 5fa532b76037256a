# A majority that could not append lost its leader

**Found by** an independent tester (a model), in the fixes of [366](366-unwritable-last-disk.md) and [372](372-appends-that-fail-with-enospc.md).

**Symptom.** With `ENOSPC` or `EIO` on the containers of two nodes of three, or three of five, chunk shards had no leader, and files of
duplicate chunks did not commit.

**Cause.** An upload that no majority can store stays in the log, and each later write of those voters waits behind it, also a vote.
A leader that was marked as slow gave up its leadership although that entry was pending, so nobody could win the election.

**Fix.** The control leader moves no leadership of a shard without a writable majority. The reports can arrive seconds apart, so a
leader also completes no transfer while an attachment of its own is failing and entries are uncommitted.

That upload still blocked GC and elections, until [841](841-upload-that-no-majority-can-store.md).

**Cost.** A slow node keeps leading such a shard.

**Tests.** `UnwritableMajorityTest` and `test_majority_that_cannot_append_keeps_its_leaders`.
