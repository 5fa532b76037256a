# A new process needs a majority of its configured nodes

**Problem.** A new process that reached only a revoked node took its map, and then trusted it with its data. It asked the other nodes for revocations, but continued after 3 s without them.

**Fix.** `FetchShardMap` repeats the question until a majority of the configured addresses has answered, and fails at its deadline. The nodes of the fetched map
cannot be the electorate, because the revoked node wrote that list.

| Option | Result |
|---|---|
| Fail `status` too, unless it has a flag | Rejected. It is the first command in an outage, and would name no waiting shard. It changes nothing, so it reports, adds `minority_answered`, and never says `ok`. |
| Count answers through a relay | Rejected. A relay states the identity of the far end, so one revoked node could be the whole majority. |

**A wrong first version.** `node add` puts the new node into the administrator's list, so the second addition to a pool of one node failed until the first had started.
It now leaves out the silent nodes that had no replica in the pool directory's latest map.

**Cost.** A host cannot mount while half of its list is obsolete or not directly reachable. `node list` and `confirm-disk` need `--allow-minority` while half of the nodes are down.

**What remains.** The revoked node counts toward the majority. It passes if all other answers come from nodes that have been down or cut off since before the revocation.

**Tests.** `test_minority_of_nodes.py`.
