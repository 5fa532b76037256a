# After the source lost a chunk, every run failed, also once its file was removed

**Found by** an independent tester of backups, on the unchanged programs. Each run exited 1 with "chunk H is not stored".

**Cause.** A run gave its snapshot up only for `kCorruption`. A chunk that the index has lost gives `kNotFound`, so each run resumed the same snapshot.

**Fix.** A snapshot references its chunks, so the mirror treats `kNotFound` of a chunk as `kCorruption`. A run that fails on an earlier run's snapshot now takes a new one in the same command.
So it also continues if an operator holds the damaged snapshot, or if the earlier run was killed before it met the chunk.

**Test.** `test_updates_continue_after_the_removal_of_a_file_with_unindexed_chunks`.
