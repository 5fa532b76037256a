# A replica reported adopted copies as durable

**Found by** an independent tester (a model), in the code. A unit test confirmed it: a replica was `is_complete`, lost power, and held 0 of its 20 chunks.
A move could end in that interval, or another voter could drop its surplus copies.

**Cause.** Adoption ended a chunk's repair, but only the repairer's own batches counted as unflushed.

**Fix.** Both increment one counter, which `is_complete` and `ConfirmCopies` await. That costs a flush after an adoption.

**Test.** `RestoredStoreTest.CompleteReplicaKeepsItsAdoptedCopiesThroughAPowerCut`.

**A refuted lead.** `DropSurplusCopies` does make the holders read their bytes. `UnverifiedCopyTest.SurplusCopyReplacesTheDamagedCopyOfAHolder` shows it.
