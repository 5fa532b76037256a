# An outage ended a full pool's rack tolerance for good

**Found by** an independent tester (a model). In a pool of 12 nodes in four racks that was 90% full, one node was down for 36 s. Its extra voters left their
shards with no successor, and were not added again when it returned. The loss of one rack then stopped shards.

**Cause.** Placement required 10% free space of every new voter, although an extra voter or a metadata replica stores no chunks in a settled pool.

**Fix.** Such a replica needs only a first disk that is not down to its reserve. `SpaceBudget` alone limits the holders of chunks: it knows each shard's size,
and keeps 5% free. In the tester's scenario the pool now has all 185 voters after the outage, and a write succeeds without each of the four racks (one run).

**A second wrong answer.** Health was `ok` in one or two racks, because `rack_shared` required a better placement to exist. A pool with rack labels now
gets `too_few_racks` for each other shard that depends on one rack. Reusing `rack_shared` was rejected: it makes `status --check-stop` fail, so such a pool could
never have been restarted or upgraded in turn.

**Not done.** One dead voter that no node can replace still stops the regrowth of all other shards.

**Tests.** `test_rack_tolerance.py`.
