# A snapshot mount trusted revoked nodes, and hung after its nodes were replaced

**Found by** two independent testers (models), of the administrator's tools and of backups. A snapshot mount read names and data from a node 25 s after its revocation.
An idle one blocked each uncached call for good once its three nodes had been replaced.

**Cause.** Nodes sent the version of a new map only on connections with an announced journal, and only the journal's supervisor kept a process connected to all nodes.
Any other process fetched the map only after a failed call, from addresses that might all be gone. `mirror run` and `top` had the same defect.

**Fix.** Each router that `ShardRouter::Connect` makes stays connected to all nodes, and subscribes with a one-way request. No caller has to ask for that, so `KeepNodesConnected` is gone.

**Rejected.**

- Polling works with nodes of 0.4.0 too. But it trusts a revoked node for up to a round over all nodes, and would be a second mechanism beside that of ordinary mounts.
- Versions for all connections, without a subscription: a process would lose the one that arrives before it has its first map.

**A bug that the fix exposed.** `credential revoke-older` then failed with "the credential of node node-0 is revoked" in 2 of its first 4 runs. The command had learned of its own revocation of the leader, and the other
nodes named that leader until their election timeout. The router took the second refusal for final; by the code, the calls of ordinary mounts could get `EACCES` in the same way. It now retries a revoked node's shard while another replica may answer.

**Cost.** A snapshot mount holds one connection to each node, with a probe each 15 s. Nodes of 0.4.0 ignore the subscription, so the fix needs at least one upgraded node.

**Test.** Both tests of `tests/system/test_snapshot_mount_membership.py` fail on 0.4.0. `ShardRouterTest.WaitsForTheSuccessorOfARevokedLeaderWhileAnotherNodeAnswers` covers the retry.
