# Converting a replicated pool to an erasure code

## Problem

A pool of release 0.3.0 holds up to 300 TB in three copies. It must get a code without a stop, and a power cut at any moment must lose nothing.
Nodes learn a new shard map at different times, and independently of the entries of their chunk shards.

## Decision

One map sets the code and all positions, with each shard's holders first. An index entry without a layout then means "whole copies at the first
`replica_count` positions". So nothing is rewritten at the change, and the pool is an ordinary coded pool all of whose chunks were stored while a member was
unusable. Moves, repair, Offers, `fsck` and the converter needed one function, `GetChunkLayout`, and no state of a migration exists that a crash could leave half done.

| Alternative | Why not |
|---|---|
| Grow each group with moves first, and set the code of each shard when it is ready | It needs a third kind of shard, replicated with K+M voters, in the placer and in the hosts. A new member fetches no chunk, so nothing is worth waiting for. |
| Write a layout into every entry first | One more pass over the whole index, for rows that the conversion rewrites anyway. |
| Set `replica_count` to M+1 | Release 0.3.0 ignores a map with another count, so its mounts would stop following the pool. And the old count is what describes the old chunks. |
| Require host level 1 | 800 hosts would have to remount first. Decoding on the node for a request without `avoided_positions` took 30 lines, and also serves a new host with an old map. |
| Leave chunks under 2 KiB alone | With one or two replicas they would never reach M+1 copies. |

## What else had to change

- **The log can be ahead of the map.** A batch entry used to stop a replica whose map had no code. It now applies, and `CheckMapHasCode` suspends Offers and repair.
  A leader checks the map directly before it proposes an attachment, so none follows a batch entry.
- **An Offer's shortcut** assumed that any K+1 complete positions have two copies. With fewer than M+1 old copies it needs more positions, or asks for each chunk.
- **The space budget** took the largest replica as the size of every member's. During a conversion that counts each new member as lacking a whole replica, four times what it will get.
  It now uses the mean of the complete replicas.
- **Placement.** Adding the least loaded node to one shard after another left 7 shards on 7 nodes uneven, and the balancer moved a replica during the conversion in 4 of 4 seeds.
  The new members are now balanced before the map is proposed, where that costs nothing.
- **The converter** stopped only when writers already got ENOSPC, and scanned from the start after each failure. It now leaves 1%, and keeps its cursor.
- **`fsck`** lists the index before the records. A chunk that was converted in between looked lost, unless it was listed again, which happened only while the audit had no finding.
- **The command** first took its counts from the nodes' reports, and once returned with 30 chunks left after a power cut of all nodes. An elected leader reports itself before it has applied its log. The command now asks each leader behind a read barrier.
