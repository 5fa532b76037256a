# Lost chunks and replica moves

## Problem

- A replica was complete when its repair count equalled the count of unrepairable chunks from the last pass. Deleting
  those chunks lowered only the first count. The stale second count then covered a chunk with a transient read error,
  the move ended, and the source deleted the only copy.
- A chunk was unrepairable, and a read failed, only once every replica had answered. A dead node never does, so the
  read, the move and `node remove` all hung.
- A clone has no bytes, and waited until the leader had its own copy. The outgoing leader of a move gave its leadership
  to the new, empty replica, so clones and replays waited for the whole move, and for a lost chunk for ever.

## Verdicts

| Option | Verdict |
|---|---|
| A set of hashes in memory | Rejected: a lost disk of a one-replica pool makes hundreds of millions. |
| A flag in the row of the repair queue | Not enough: it must end when a peer may have gained a copy, and clearing it needs a scan. |
| A random id in that row, which counts while it is the replica's current id | Built. A restart, a new source node, or an upload whose bytes this replica missed draws a new id. |

## Dead nodes

| Option | Verdict |
|---|---|
| Ignore a node after `dead_node_timeout` | Rejected: with two replicas, a reboot of 30 s and one flipped bit would give EIO. |
| Ignore it once it is dead and being removed | Written, then dropped: the source of a one-replica move may simply reboot. |
| Ignore it after ten times that timeout | Built (`NodeInfo::is_lost`). |
| Then finish the move | Rejected: a node that returns deletes the replicas that the map has dropped, here the only intact copy. |
| Keep the node in the map until the operator accepts the loss | Built. `node remove` fails and names both remedies; `gc --wait` returns. A node with a failed disk counts alike. |

A blocked move also postpones rebalancing, which starts only when nothing moves.

## Offers without bytes

Repairing the offered chunks first would move a whole cloned image through the leader, and fails on a full disk.
`ConfirmCopies` needs the peer to have applied the leader's log, which a leaving replica no longer does. But a caller
without bytes has no copy to drop, so it needs no proof of durability, only that the chunk is readable. The leader asks
the replicas to locate the chunks, and reads those that none locates. "Lost" therefore means exactly that a read fails.
The outgoing leader now also prefers the older voters.
