# 2341: A GC epoch took memory for each pair of shards

**Found by** an independent tester, whose part was the limits.

**Symptom.** In a nearly empty pool of three nodes with 2,048 chunk shards and 512 metadata shards, `gc --wait` raised a node's heap from 133 to 3,773 MiB, and a small write and read took up to 17 s.

**Cause.** All chunk shards collected at once, and each pulled from all metadata shards at once. A pull takes about 10 KB in its two nodes.

**Fix.** The control leader lets at most 16 shards of each preferred leader collect together, and fewer if they would exceed 4,096 pulls. This also bounds the merge buffers of a long epoch, which took up to 6 MB for each shard.

| 1,024 by 256 shards on 3 nodes; one run each on four cores of a busy machine | Before | After |
|---|---|---|
| Peak heap of the nodes, from about 80 MiB when idle | 866 to 1,115 MiB | 115 to 122 MiB |
| `gc --wait` | 6.3 s | 4.0 s |
| Longest write and read of a small file | 2.7 s | 0.8 s |

**Not built.** The reply to a seal could name the ranges that have deltas, so that an epoch skips the other pairs. But each pull also checks that its metadata shard still has that seal, which a loss of entries can undo.
And on 24 machines with 768 by 192 shards, `gc --wait` of a settled pool took only 1 s. So an epoch's time still grows with the pairs.

**Test.** `test_a_gc_epoch_with_many_shards_keeps_the_memory_limit`.
