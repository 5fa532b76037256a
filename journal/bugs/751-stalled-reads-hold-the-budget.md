# A stalled `O_DIRECT` read delays reads of local files

**Found by** an independent tester (a model), as a regression of [725](725-memory-of-direct-reads.md). With the nodes paused, a waiting read of 512 MiB delayed the read of an uncommitted file by 8.2 s, against 1.1 s before.

**Cause.** The budget of large reads is first in, first out, and stalled reads leave it at 64 MiB a second.

**Fix.** Reads that need no download have a budget of their own. They still need one, because a read of the journal takes memory too.

**Cost.** A large read looks up its parts twice.

**Test.** `test_a_stalled_direct_read_delays_no_local_read`.
