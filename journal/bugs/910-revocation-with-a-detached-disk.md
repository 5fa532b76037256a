# A revocation during a detachment of the first disk lapsed at the next start

**Found by** a reviewing tester (a model). A sole node was killed after a `host forget` without its first disk. For a second after its restart, it answered `status` for the revoked credential.

**Cause.** The reconciler returned when it could not save the shard map, before it had saved the revocations in the state directory.

**Fix.** It saves the revocations first, at no cost.

**Test.** `test_a_revocation_survives_a_detached_first_disk`.
