# References and garbage collection

## Problem

A host is told that a chunk is stored, drops its own copy, and may then be down for any length of
time. The chunk must survive. Some chunks have billions of references, and 300 hosts may replay the
same pushes at once.

## Options

| Option | Used by | Why not |
|---|---|---|
| A counter updated by each write | OpenZFS, dm-vdo, Ceph | A hot chunk serializes on its counter, and a replayed push counts twice unless every increment has an identity. |
| Mark and sweep | Data Domain, CernVM-FS | A pass costs the pool: 23 billion references at 64 KiB. |
| A grace period | Proxmox Backup, Kopia | Unsafe for a host that is down longer than the period. |
| Wait for every writer | Duplicacy | One dead host stops all collection. |
| Deltas derived by metadata shards, netted per epoch | | Chosen |

## Decision

Hosts never send counts. A metadata shard derives a delta from each extent that it adds or removes,
in the log entry that changes the file map, so exactly-once application of records gives exact
counts. An epoch seals the deltas, delivers them, and sweeps. `models/` checks the protocol.

**A Prepare holds hashes, not extents.** The first design stored a batch's extents at Prepare and
moved them into the file map at Commit. That ties a Prepare to its records: they would have to be
final before the Offer, although the Offer's answer decides what the journal must hold. With plain
hashes, one Prepare covers any number of files on a shard and can start as soon as chunks are
hashed. Commit carries the extents and releases the Prepare; in one entry the +1 and -1 net to
nothing. The price is that a hash crosses the network twice, 32 bytes per 64 KiB, and that
ownership is checked at Commit only. A Prepare changes no file, so exclusivity is unaffected.

Records do not name their Prepares. After a restart the host releases all Prepares of earlier mounts
once their records have committed.

**Late duplicates.** Prepare ids are dense per mount and shard, and the shard remembers a floor plus
the ids above it. So a duplicate that arrives after the release is recognised and cannot leak.

**The sealed run is not stored.** Sorting the outbox inside the seal entry would stall every
replica's loop for the length of the sort. The seal only increments the epoch. The run is a pure
function of the immutable outbox entries, so the leader builds it on a worker when it is first
pulled, and a new leader builds the same one. To bound its memory, the first version built it in windows, with
one scan of the outbox for each, which is quadratic. `fsck` needed the same sort for far more data,
so both now spill buckets to the replica's local store, at linear cost.

**Large truncations.** Removing a 1 TB file's 16 million extents in one entry would stall the shard.
Truncating in steps is not atomic. Instead the inode starts a new map segment at the new size, which
hides the old pages at once, and later entries remove them 256 pages at a time.

**Orphans.** Opens are not registered, since a cached open must cost no round trip. The reaper asks
every registered host which orphans it has open. A silent host holds only those that it reported
before; otherwise one dead host would hold all deleted data. The first version called a host silent
after 3 s. The simulator then removed a healthy reader's file: the leader's node had lost power and
restarted, and the idle host had not yet probed its dead connection. Now a new leader waits 20 s for
hosts that it has never heard, and a periodic pass waits a minute for any silent host. A host that is
cut off for longer, or during `gc --wait`, gets ESTALE for a file that was unlinked meanwhile.

**Deleted files in a full pool.** When a host's backlog exceeded the pool, its prepared chunks filled
the pool, and deleting those files freed nothing: the orphans stayed owned until they drained. The
simulator found this once in 100,000 seeds. Dropping the records on the host is unsafe: another host
may have the file open, and a replay could apply later writes without the earlier ones. So the hive
decides. If no host has an orphan open and its owner answers but cannot drain, the reaper marks it
discarded. Its writes then commit as no-ops, without their chunks. Records still commit in order, so
deleted files that are queued behind a live one that does not fit keep their space.
