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

**A second one: every mount needed the majority.** The history audit failed at once: a host restarted while two of four nodes had faults, and did not mount. One dead node and one cut link
would do the same in a pool of three that serves. A running mount in that state also knows only the revocations that it has seen. So the journal now records a digest of them, and
a remount may use a minority whose map has exactly those. Two unit tests that mount beside two paused nodes had failed too, and pass unchanged.

**Cost.** A new journal cannot be mounted while half of its list is obsolete or not directly reachable. `node list` needs `--allow-minority` while half of the nodes are down.
`confirm-disk` first needed it too, which also failed the audit. It is exempt, because a target that lacks the revocation would obey the revoked node directly.

**What remains.** A host that was down or cut off during the revocation, and then reaches only the revoked node, takes its map. That keeps an expected failure.
The revoked node counts toward the majority. It passes if all other answers come from nodes that have been down or cut off since before the revocation.

**Tests.** `test_minority_of_nodes.py`.
