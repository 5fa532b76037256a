# A new process took its first map from a revoked node

**Found by** the developers (models), by reading. `node list` succeeded with only a revoked node in its configuration.

**Cause.** Revocations are part of the map, so the first node to answer vouched for itself.

**Fix.** The process asks all configured nodes, and all nodes of that map, for their revocations, and waits for a majority of each set. If there are any, it applies them and fetches the map again, which a revoked node then cannot supply.

**What cannot be fixed.** A process that reaches no other node has no source for the revocation. Refusing to start then would end `status` and `confirm-disk` without a quorum.

**Cost.** Each process connects to all nodes at its start, and waits 1 to 3 s if most are silent. A revoked node that forges revocations can keep a new process from starting.

**Test.** `test_a_new_process_takes_no_map_from_a_revoked_node`.
