# An upload that no majority could store blocked GC and elections

**Found by** an independent tester (a model), in [522](522-unwritable-majority-lost-its-leader.md).

**Cause.** A replica repeated a failed append for ever, and its later entries and votes waited behind it.

**Fix.** Raft already allows each step, so no message or stored format has changed.

1. After 15 s, or at once if the entry's leader is gone, the replica forgets that entry and the later ones, as in a crash. It has synced and acknowledged none of them.
   A leader does so only if a quorum lacks the entry, and steps down.
2. It then treats its leader as unhealthy, and accepts no entries of that term for 3 s. A majority of such replicas elects one of their own, which replaces the entry.
3. A leader that cannot append proposes no upload while half of the voters are marked as slow. An unwritable node tries an append each second, so that its mark stays current.

**Failed attempt.** Without the pause of step 2, a healthy leader sent the entry again before five voters had finished an election.
Committing the entry without its bytes was rejected: an Offer could then confirm a single copy.

**Cost.** The shard has no leader during that election. A follower that has forgotten an entry which then commits lags by 3 s.

**What remains.** A replica that restarts meanwhile may learn of the entry in its recovery. It must then assume that the entry has committed, and the shard waits until appends work.

**Tests.** `test_unwritable_majority.py`, `APendingUploadBlocksNoGarbageCollection`, `StaysSafeWhileReplicasDiscardEntries` and `KeepsConfirmedWritesWhileAttachmentsFail`.
