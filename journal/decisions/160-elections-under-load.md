# Elections under saturating reads

## Problem

With 24 nodes and 300 mounts on separate machines, reads that saturated the network caused 12 elections.
The guess in [006](006-scale-runs.md) was that heartbeats wait in the network's queues.

## Diagnosis

6 nodes and 14 host machines, each with 4 vCPUs. With 56 mounts the reads saturated the links, at 600 to
800 MB/s per node, but no heartbeat was late. So saturation alone is not the cause; the number of
connections is. With 224 mounts (`multi_machine.py write --mounts 16`, 240 GB read back), temporary
logging showed two causes:

| Cause | Evidence |
|---|---|
| Event loops stall when all hosts start to read | Single turns of 100 to 395 ms, only in the first 3 s, while the bulk connections' TLS handshakes ran on the loops and each send buffer was filled with 4 MiB. |
| Packet loss stalls single connections | 8 to 16% of the bytes of a bulk connection were retransmitted, and each node had up to 72 retransmission timeouts a second. Gaps of 400 ms to 1.2 s hit one pair of nodes at a time. |

Queueing was the small part: round trips were 20 to 140 ms. Four times a node declared a running peer
silent. No election followed at this size, because two followers must agree.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | Rejected: it slows every failover. |
| A timeout that follows the recent gaps | Rejected: it slows exactly the failovers at peak load, and knows nothing at the onset. |
| Heartbeats over UDP | Rejected: a second transport to authenticate, to pass firewalls and to inject faults into. |
| Each heartbeat relays when its sender last heard every node | Rejected: cubic in the node count even when idle, and relayed ages round up, which delays detection. |
| Number the heartbeats. When one is overdue, ask the peer and four other nodes for the latest number. | Built. It uses five more connections, and a failed node has sent no later number, so its timeout is unchanged. |

The cost is in a partial partition: a leader that is cut off from both followers, but not from the
rest of the pool, is replaced after 2.4 s instead of 1 s.

Handshakes moved to a thread of their own, and `TCP_NOTSENT_LOWAT` limits a socket's unsent bytes to
512 KiB. 300 full buffers of 4 MiB would exceed those machines' TCP memory pressure threshold of 1 GB.

## Result

The three changes were measured together: 280 GB of reads in 672 streams, with 2,772 retransmission
timeouts, and no node declared a peer silent. [163](163-storm-bystanders.md) has what the handshake
thread gains in a storm. Three later storms with 24 nodes and 300 mounts each read 241 GB back with no election.
