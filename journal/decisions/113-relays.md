# 113: Bypassing a cut link

## Problem

2 of 32 audit seeds failed the `progress` check although every majority was reachable. One cut link
stopped a transaction between two metadata leaders, or an owner's upload to one chunk leader, and readers
waited behind them. Raft tolerates such a cut within one group, but a pool needs every pair of leaders.

## Options

| Option | Verdict |
|---|---|
| Move leaders away from the cut | Not built. Two hosts that are cut from different nodes can have no common solution, and one host's cable would move a node's whole load. |
| Followers forward requests to their leader | Not built. It misses recalls, repair and every other call that is not addressed to a shard. |
| Tunnel the TLS connection through a third node | Not built. The TLS layer works on sockets, and the fault injector identifies a link by the TLS peer. Secrecy from the relay gains nothing, because a node may read and change everything. |
| **A third node splices two TLS connections, and names each end to the other** | Chosen. Every call is covered, with no change above `rpc`. |

A relay's statement of an identity is as strong as its credential. The first draft checked only the stated
identity against the revocation list, so a revoked node could have named anyone.

## A failed node must stay cheap

Trying a relayed connection after each failure would cost two handshakes per host and attempt. So a process
first asks a node over an existing connection: about 180 bytes every 2 s for each dead node, measured in the
simulator. Failure detection is unchanged, because calls keep failing at once until a relay has reached the target.

A node that is slow at handshakes looks like a cut link to the hosts that wait for one. Offers are therefore
limited to 20 a second for each relay, and an offer is used only if the direct link still fails 0.5 s later.

## Tests

Relays defeated the partial partitions of three tests. One failed, and one passed without reaching its hazard for
long enough. The simulated network can now refuse relays, which half of the random partitions also do. About a sixth
of the seeds cut one link for good, and must still finish with exact counts and an empty pool.
