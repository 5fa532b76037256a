# A recount passed for a swept epoch, and intact chunks were deleted

**Found by** a developer (a model). On a busy machine, `test_a_removal_right_after_an_accepted_store_loss_keeps_the_intact_chunks` lost all chunks of a shard in 3 of 150 runs.

**Cause.** After the loss of a shard's index, a node uploads the referenced chunks of its old containers again, once the shard has swept an epoch that began after the node's start.
But a recount first raises `swept_epoch` to the epoch before its own, and only then delivers the counts. A container that was verified in between seemed to hold only garbage, and was removed.

**Fix.** A replica reports an unfinished recount, and such an index is no evidence, neither the local one nor a leader's.

**Cost.** One more field in a shard's statistics. A leader of an older version does not set it.

**Test.** `UnfinishedRecountFreesNoContainer`.
