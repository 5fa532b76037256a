# A directory move that needed an unavailable shard stalled all other moves

With 3 of 9 nodes down, three hosts each moved a directory below an ancestor whose shard was unavailable. Another host's move, whose shards were all available, then took 5 to 34 s.
An independent tester of the core found it.

**Cause.** The transaction of a move takes the pool's only rename lock, and kept it for 5 s while its check for a cycle waited for the ancestor. It then aborted, and took the lock again within 200 ms.

**Fix.** Before the transaction, the coordinator reads the ancestors and the moved and replaced inodes, without any intent. If a shard does not answer, the attempt ends there. A shard that fails
during a transaction can still hold the lock once, for 5 s.

**Cost.** A move of a directory to another parent walks the ancestors twice, at one round trip each. We have not measured that.

**Test.** `UnavailableShardTest.AMoveBelowAnUnavailableAncestorDelaysNoOtherMove`. In the tester's script, the six unrelated moves take at most 0.1 s each.

**Further cost.** A move that its transaction would refuse now waits for an unavailable ancestor first, and the probe widens the interval in which a move can meet a conflict.
