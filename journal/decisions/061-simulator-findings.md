# 061: What the simulator and the audit found

The checkers' author read the production code to diagnose failures, and wrote only the first fix
below. That defect was the only one that lost data. The expectation had been that the journal would
fail first. Instead most defects were in deciding that an owner is silent, and in moving replicas
while nodes restart.

| Symptom | Cause | Fix |
|---|---|---|
| A chunk lost with two replicas and a restored disk, 10 in 100,000 | The chunk had been deleted and stored again. Both holders had missed that, and confirmed their old copies. The third voter dropped the new one, and the holders then applied the deletion. | A holder confirms only after applying the asker's log |
| A lost update under a file lock, in 1% of seeds | The lock was granted while the owner was silent. The holder read the old version, and its write succeeded once the owner returned. | No lock is granted while the owner is silent |
| A stale open, or an open file reaped, after `node add` | An idle host never learned the new map, so the new leader could not call it | Nodes announce each map version to hosts |
| A stale open just after a node's restart | An owner that had once been silent got one attempt, before it could reconnect | A new leader waits for it |
| A stale open after a node's power cut, 3 in 100,000 | The owner's idle connection stayed half-open for up to 15 s | An owner renews its leases twice a second |
| `ESTALE` twice from `open` of a name that always exists | The retried lookup came from the host's cache while its own rename was in flight | The outdated entry is no longer used |
| `EIO` after a replica move | With an old map, every known replica answered "absent" | The reader refreshes the map before it reports damage |
| fsck reported missing replicas | One failed call on a half-open connection counted as an empty node | It retries |
| A shard never elected a leader | A replica that had once been removed ignored recovery requests after it was added again | It answers |
| The same | The leaving replica was deleted before the commit of its removal was durable | The move waits for that |
| A move never ended, 2 or 3 in 100,000 | A node acted late on an old map, and deleted a replica that had been added again | A move starts only when its target has applied the current map |
| An idle host owned a directory forever, 16 in 100,000 | A crashed mount's `mkdir` across shards committed after the next mount had registered | An older mount is granted nothing |
| `node remove` never ended after a pool had been full, 83 in 100,000 | Placement counted as settled while no node had space, and was not planned again | It is planned again |
| A real node aborted inside RocksDB | An insert hint option, together with range deletions | Fixed in the store's options. Only the audit could see it: the simulator has no RocksDB. |

The fsck report was first blamed on snapshot installation, because the first two failing seeds both
had a replaced disk. A third seed had none; what all three shared was a power cut.

## A planted bug that escaped

Removing the restart rule was detected at seed 96 once, and after unrelated changes not within 200
seconds of seeds. It needs three faults in order: one node misses commits, a second is restored, and
the third fails. The schedule now has that sequence as one fault, and detects the bug at seed 15.
The next 100,000 seeds found the lost chunk above, which the first 100,000 had missed.

The audit was tested in the same way: on a program whose journal skips its sync, 60 real power cuts
gave reads that miss confirmed writes.

## Accepted

[110](110-silent-peers-and-outdated-journals.md) later fixed both.

An eviction discards uncommitted renames of files that are already committed. The content stays
under its earlier name, and the checker accepts that.

Four seeds in 100,000 showed a stale open after a node lost power and returned within milliseconds.
In the two logs that were read, the owner did not reconnect for seconds, which fits a cut in the
middle of its handshake: it sends nothing more until the attempt times out after 5 s. A shorter
timeout would fail handshakes in a replay storm. Such a host is not connected, so the checker now
treats it as disconnected, only if its handshake was in progress at the cut.

## Open

Three seeds of the last 100,000 stall in a pool of 3 MiB nodes. In one, the hosts' journals hold more
than the pool does. Uploads run ahead of the commits, so the pool fills with prepared chunks, and the
first record in line cannot get its own. Removing such a file frees nothing until its records commit.
A host could skip the writes of a file that is removed and closed. In the other two, `gc --wait` freed
nothing and a later background pass did; that cause is not known.
