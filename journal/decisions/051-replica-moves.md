# Moving replicas and distributing the map

A replica must move without ever dropping the last copies of a chunk, while the control leader, the shard's
leader, the source and the target can each fail or return with an old disk.

## Representation

| Option | Verdict |
|---|---|
| Phases in the map (joining, promoted, retiring), driven by commands from the control leader | Designed, not built. Each phase needs its own abort path, and a deposed leader's late command can undo a move. |
| The map states only the target voters and the nodes that still hold data; nodes reconcile | Chosen. A failed target is one more replacement, and an abort is a move back. |

The price is that readers ask the new node before it has the bytes, which costs one round trip during a move.

An outdated map is the danger of reconciling. Three rules cover it: a map is saved before it is acted on;
nothing destructive happens until the control leader has confirmed the map; and a move finishes only when
every voter reports the current version. A wiped sole voter (`--replicas 1`) would otherwise found its old shard
anew, and acknowledge uploads that it later deletes.

The starting design gave an empty disk a new identity. That proved unnecessary: under the restart rule an empty
disk is just the oldest restored one. So a node's configuration never changes, and a wipe needs no command.

## When a node is dead

A long timeout avoids copying a node's data for a reboot. But while a voter is dead, one more restart stalls
its shards. The timeout is 30 s, and a move is reversed if the dead node returns before it finishes. So a
false alarm costs only what was copied meanwhile.

## What failed

- `gc --wait` right after `node add` returned in 0.09 s with nothing moved. It had read a "settled" flag from a
  poll that preceded the node's start. It now waits for a poll that begins after the request.
- Hosts were to refresh their map only after a failed call. Replacing all nodes under load showed two faults.
  A host never connected to new nodes, and was stranded when the old ones stopped. And with one replica, it took
  a leaving node's "no copy" for damage, and returned EIO. Nodes now announce new versions to hosts, and a
  reader checks its map before it reports damage.
- An empty repair queue does not show that a replica is complete: it is empty just after a snapshot, and
  repaired chunks become durable later. Moves and `status` use an explicit flag.
- `status` reported `unavailable` for the fraction of a second of an election. It now waits up to 2 s for a
  shard whose quorum is reachable.
- A node vanished during one run of the churn test, with nothing in its log. A loop that kills, adds and removes
  nodes reproduced a death in 1 of about 90 rounds, and in none of 27 under AddressSanitizer. It was an assertion
  inside RocksDB after a replica's key range had been deleted. The first guess, a bug in range deletion itself,
  was wrong: the cause was the option `memtable_insert_hint_per_batch`. Without it, 271 rounds passed.
  The program now logs fatal signals.
- The three rules were not enough: 100,000 simulator seeds found stalls in which a shard moved off a node and
  straight back. The node, on a slow disk, was still applying the first map when the leader promoted its open
  replica, and it then deleted that voter. A move now starts only when its target has applied the current map.
