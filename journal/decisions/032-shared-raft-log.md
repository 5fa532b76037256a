# One Raft log per node, with checkpoints in the key-value store

## Problem

Hashing spreads each upload over dozens of groups, so a log per group would sync dozens of files for
it. A shared log has one sync, but must be truncated although the groups advance independently. 24
nodes run on one machine, so the fixed size matters too.

## Truncation

| Option | Weakness |
|---|---|
| Free a segment once every group has applied its entries | One stalled group, or the vote of an idle one, holds all later segments |
| Copy live records to the head | Every idle group is rewritten on each lap |
| Store each changed group's hard state and unapplied entries in the key-value store (chosen) | A flush of the store per 32 MiB of log |

Recovery then has one form: merge the log into the checkpoints, flush, and start an empty log with a
new salt. Groups open from the store alone and in any order, and no code reads the log while the node
runs. Lagging followers are served from memory, up to 64 MiB per node, and otherwise by snapshot.
After a restart a leader has only the entries since its last checkpoint, plus 64 KiB per group.

## Torn tail or damage

One frame is in flight at a time, so an intact later frame proves that a missing one had been synced.
Two frames in flight would shorten the wait for a sync, and would lose that proof. Damage to the very
last frames looks like a torn write. A second sync per commit could tell the two apart. It is not
needed, because the restart rule (031) distrusts every disk. A sole voter has no such cover.

## Size

A sync of pre-written blocks takes 227 to 297 µs, against 402 to 438 µs after `fallocate` alone
(measured before the project started). Pre-writing the full 36 MiB would write 0.9 GB at the start of
24 nodes. A node starts with two 4 MiB segments and prepares one spare ahead: 24 nodes start in 0.8 s
and use 195 MB. Two segments are the minimum with which a checkpoint always frees one, so the log
itself needs no new space on a full disk.
