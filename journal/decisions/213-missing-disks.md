# Missing disks, and evidence for deletion

Three nodes that booted with their first disks unmounted founded an empty pool, and deleted the containers on
their other disks. Both steps took an absence for a fact: no stored replica meant "new", and no stored location
meant "garbage".

## Founding

| Option | Result |
|---|---|
| A separate format command, or a founding flag | Exact, but one more step in every deployment and disk replacement. |
| Refuse an unstamped first directory if another is stamped | Misses nodes with one disk, and stops the replacement of a dead first disk. |
| A record on every disk and outside them, which turns "empty" into "damaged" | Chosen. One such node rebuilds by itself, a majority waits, and one node with a record keeps the others from founding. |

The record is written only after the first replicas are durable. Otherwise a crash during the first start would
leave a new pool waiting for the operator. It also holds the mount points, because chunks that are written
under an unused mount point vanish when the disk is mounted. An emptied directory on the same filesystem
cannot be told from a replaced disk, and is treated as one.

## Each deletion

| What | Evidence before | Now |
|---|---|---|
| A container that this process wrote | Each record was swept, moved or confirmed elsewhere | The same |
| An older container | No usage row in the store | Its records were compared with current indexes |
| Records of a shard that is not open | Any map, even the seed | A confirmed map |
| A replica | A confirmed map, or any map without the node | That map must have issued the node's id |
| Copies that a snapshot does not index | The snapshot, whose pages have checksums | The same |
| A surplus copy | All holders confirm theirs | The same |
| A swept chunk | Count 0 in two epochs | Also, no shard has lost a seal ([216](216-gc-after-data-loss.md)) |
| RocksDB's tables without `CURRENT` | None | The store counts as damaged |

"Current" means that the shard has swept an epoch that began after the process. The first design was a catch-up
with the leader. But a sole replica on a restored disk is its own leader, and only the recount of a new epoch
tells it which chunks files use. With that rule, such a node uploads those chunks again from its containers.

Adoption needs no such evidence, so it starts as soon as the snapshots are installed. Waiting for an epoch
would let repair fill a node that is over half full. A new store therefore no longer stages every record in
memory at start.

The cost is one header scan, and one index lookup for each record, when an older container is first due for
compaction. It was not measured.
