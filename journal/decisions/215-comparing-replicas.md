# Comparing replicas, and snapshots that finish

A leader's short scan became a truncated snapshot, and nothing noticed.

| Option | Result |
|---|---|
| A checksum from sender to receiver | A short scan matches its own checksum. |
| A running digest in each replica | Every write would need the old value. |
| Compare with the other replicas at one log index | Chosen. It costs one entry, and one scan on each replica. |

With two replicas that differ and no third, "the one with more rows wins" was considered. But a dropped level
can also bring back deleted rows, and the copy would then outvote the good replica. So the operator decides.

Only the outvoted replica is reset. Reusing the rebuild of the whole store was less code, but two nodes with
different bad shards would then have taken the majority of every shard that they share.

Wrong guess: that equal states have equal bytes. After an upgrade, one replica may hold a row that the old program
wrote, and another the same row replayed with appended fields. Rows are decoded and encoded before hashing.

## Chunk indexes

At first they were not compared: they are outside RocksDB, and `fsck` checks the leader's against a recount. But the
table's log and manifest are rows of RocksDB, and a follower with a wrong count deletes its copy of a live chunk.
The digest now continues over the entries that a snapshot would carry, and these snapshots are taken at a marker too.

| Rebuilding an outvoted replica | Result |
|---|---|
| Delete both key spaces, as for metadata | Rejected. Without locations its containers are garbage, although they may have the only intact copy. |
| Delete the entries, keep the locations | Rejected. A reconciliation before the snapshot would erase every location as unindexed. |
| Keep the local key space, with the old entries | Chosen. The replica is then like any outdated one, and the snapshot replaces the entries. |

A replica can now close while its shard stays on the node. The verifier of containers had taken that for a move.

## Snapshots under load

A group kept at most 128 MiB of entries. If more arrived during a snapshot, the receiver needed another, for ever.
Throttling proposals would slow a shard for a replica that it does not need to commit. Spilling entries to disk
has no limit, but needs a second, asynchronous source of entries in the core. The leader now keeps the entries in
memory, up to half of `node.memory` over all groups. Beyond that the old behaviour remains. In one run on a busy
machine, a shard with 8.6 million extents and 9 MiB/s of log regained its replica over an 18 MiB/s link with one
snapshot, in 46 s.
