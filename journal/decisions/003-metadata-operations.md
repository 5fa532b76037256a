# Metadata operations: one set of steps for three paths

## Problem

A namespace operation can be a journal record (the host owns all inodes), a request on one shard,
or a request across up to five shards. Three implementations of rename would disagree.

## Decision

`planner.cc` turns an operation into steps, each about one inode and each with a precondition and
an effect. A record plans and applies them inside Commit. A single-shard request applies them in one
entry. A cross-shard request stores them as intents and applies them at the decision.

- **No waiting between transactions.** A conflict aborts the later one, which plans again after a
  random delay. Ordered locking would need sequential votes.
- **The coordinator always delivers its decision**, aborts too, and a participant remembers ended
  transactions above the coordinator's lowest active one. The first sketch had participants ask about
  stale intents, with "unknown" meaning abort. It had a hole: a late duplicate of a vote, arriving
  after the commit but before the coordinator forgot it, would have been applied a second time.
- **Readers wait only for intents that existed when they arrived.** Waiting for a directory to have
  no intent would starve readers under a stream of mkdirs.
- **Failures go through the log.** Otherwise a first attempt that is still recalling an owner could
  succeed after its retry had returned EBUSY. The entry also stands in for a read barrier.
- **The rename lock is a step** on the root's shard, not a service of the control group, so a crash
  releases it by the same recovery. A directory move between parents is never a record, even among
  owned directories: together with another host's move it could form a cycle.

## Leases

The lease is 1 s, not 1.5 s: a new leader must wait it out, and an election plus a lease has to fit
in the 3 s failover target. A change waits for the acknowledgement or for the expiry *as of the
start of the revocation*. Later grants carry the pending invalidation, so they do not extend the
wait. That also breaks the kernel's deadlock, in which two hosts each hold a directory lock that
the other's invalidation needs.

An expired lease does not empty a host's cache. The leader keeps the host's interest and queues
invalidations, so idle hosts send nothing. After a change that had to revoke, a directory accepts no
new interest for as long as writers keep alternating, so hosts that share an output directory stop
invalidating each other. A fixed second was too short: a revocation can itself take that long.

An uncached read first cost two round trips, one to the leader and one for its read barrier. In a
contended directory a published file needs about ten such reads, seven of them the kernel's
permission checks. A barrier now also covers the next 45 ms, and a new leader answers nothing for
50 ms. That is the clock assumption of host leases, and it is confined to host reads: Offers, changes
and `fsck` still use a barrier each. Its own gain was not measured.

## Left simple

- Entry keys use a 63-bit name hash, which is also the readdir cookie. A colliding name is refused.
  In a directory of a million entries the chance of any collision is 5e-8.
- Eviction first copied each owned file's map in one log entry: for a 256 GiB file that took 9.7 s
  and 1.09 GB on every replica, and caused 13 elections. Punching that file took 2.3 s and 850 MB.
  Eviction now copies in steps, and a long hole detaches its pages like a truncation. Detaching
  still scans the pages that remain, in one entry, to recount the mapped bytes.
- One directory's entries are on one shard.
