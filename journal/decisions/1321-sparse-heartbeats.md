# Heartbeats in a large pool

## Problem

Every node sent a heartbeat to every other one each 200 ms: 45,600 messages a second with 96 nodes, which were 83% of the
4.6 cores that such a pool used while idle. Receiving one also scanned all peers.

## Design

Above 32 nodes, a node monitors a peer only while they are linked, while the peer is silent, or for 5 s after a replica has
asked about it. Its heartbeats ask that peer for heartbeats in return. The rule needs no list of special cases:

- A started node has heard from nobody, so it monitors all peers until each has answered. That verifies its shard map.
- A replica that waits for the reporter of its vote floor keeps asking about it.
- A node that has failed stays monitored by those that depended on it, so they hear of its return at once.

The map version of an unmonitored peer counts as unknown, because the restart rule must not rely on an old one.

A node that is restored from before the pool grew listens for 1 s for a later node. Two receivers in rotation reach it with a
probability of 1 − e^−10 if all nodes run, but take up to 10 s if only one does. The node of a one-node map is older than every
other node of a later map, so each heartbeat also goes to the oldest node.

Slower heartbeats were rejected, because they delay failover.

## Confirmations

The transport treats a one-way message as a request that must be confirmed. So every second heartbeat drew a progress frame, and each
started the connection's timer for two ticks. In a large pool a heartbeat now skips that while the peer's echo is prompt. A cut
link is therefore relayed about 0.2 s later, and small pools keep the confirmations.

## Result

`bench/idle_cost.py`, 96 nodes on four cores of a busy machine, alternating: 2.76 and 2.99 cores before, 0.98 and 0.98 after.

An idle 32-core machine gave 5.03 (4.90–5.04) and 4.45 (4.37–4.48), but 7 s after the start. A started pool then kept the full
mesh for 10 s: 5 s after its last query, and 5 s more after its last request. The second period now ends with the first heartbeat that
makes no request, and the benchmark waits 12 s. That is the likely cause; the idle machine was not measured again.

With 768 chunk shards, where a
node is linked to more than half of the others, the choice of peers alone removed a third of the heartbeats.
