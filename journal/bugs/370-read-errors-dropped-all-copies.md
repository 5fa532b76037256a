# Transient read errors made every holder drop its copy

**Found by** an independent tester (a model), in the unreleased fix of [362](362-repair-of-damaged-containers.md). In a full pool,
half of all reads failed on three nodes for 20 s. About 40 chunks then had no copy, although no byte had been damaged.

**Cause.** A repair without space dropped its copy once a peer had delivered the chunk. A peer also delivers copies that are in
its own repair queue, or in its cache, and was dropping its copy on the same evidence.

**Fix.** The copy is dropped only after `ConfirmCopies`, for which a holder reads its disk and leaves out queued copies. A copy
stays queued from before that request until it is dropped, so a replica relies only on one that is queued later, and the last stays.

**Cost.** While no other holder can confirm a chunk, its container stays. No chunk is fetched twice any more.

**Test.** `TransientReadErrorsInAFullPoolLoseNoChunk`.
