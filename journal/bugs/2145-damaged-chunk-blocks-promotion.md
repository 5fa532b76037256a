# One damaged chunk blocked `mirror promote` permanently

**Found by** an independent tester of backups, on the unchanged programs. The source was lost during a run that had removed a file with a damaged chunk. Every `mirror promote` failed with "no replica has an intact copy".

**Cause.** The revert of the partial copy imported the base's extents like new ones: it offered each chunk, and read it back if the Offer did not find it stored.

**Fix.** A revert imports only rows. The base's snapshot references all of its chunks, so it needs no Prepare, Offer or upload, and no space for chunks.

**Test.** `test_a_damaged_chunk_costs_a_promotion_only_its_file`.
