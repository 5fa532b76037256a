# A nearly full node compacted small chunks without end

**Found by** an independent tester (a model), in the code. A unit test confirmed it: an idle node still compacted 0.6 MB/s after 30 s.

**Cause.** Each group is padded to 4 KiB. With small chunks, many shards and several disks, the output of compaction was under 90% live, and so due again.

**Fix.** The live fraction leaves out the padding that compaction has written. That is counted in memory, so a restart can cost one more pass.

**Test.** `ChunkPoolTest.CompactionOfSmallChunksEndsInANearlyFullPool`.
