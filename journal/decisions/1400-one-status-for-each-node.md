# One status for each node, and no timeout for a space report

Continues [1122](../bugs/1122-late-space-reports.md).

**Problem.** `SpaceMonitor`, `MetadataSpace` and `SpaceReporter` each asked the nodes and kept their own copy of the answer. The first two gave up after 2 s and then took the
node for unlimited. Every metadata leader polled its five nodes separately.

**Decision.** `NodeStatusCache` holds one status for each node and process: unknown, reachable or unreachable, with the last report, its age and the bytes charged since. A request has no
timeout, because the RPC layer already fails a call to a silent peer after about a second, and tells that from a slow one. `node_space.h` interprets a report for all four users.

An upload still waits only 300 ms for a report. It then continues within this leader's share of the node's last known space, reserve included, and beyond that it waits for the reply.
Without a report of the last 30 s, the share is that of the journal reserve, from the capacity in the map.

| Rejected | Reason |
|---|---|
| Refusing uploads while a report is late | A slow link would cause `ENOSPC`. |
| Always waiting for the report | Every upload would wait for the slowest node once a second. |
| Sending all nodes' space with the control leader's poll | The data path would depend on the control group. |

**Not done.** The control leader's poll, `SlowNodeDetector`, `RaftPeerMonitor`, `ShardMonitor` and `ChunkFetcher` still measure peers separately.
