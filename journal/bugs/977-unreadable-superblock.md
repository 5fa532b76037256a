# The error for an unreadable superblock named no block

**Found by** a reviewer (a model). The runbook's remedy needs the block's number.

**Cause.** Only the scan of the ring repeated a failed read block by block.

**Fix.** The read of the superblocks does too.

**Cost.** None.

**Test.** `test_the_error_names_a_superblock`.
