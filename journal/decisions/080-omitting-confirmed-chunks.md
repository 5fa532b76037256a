# Omitting confirmed chunks from the journal

## Problem

If every written byte passes through the journal, duplicate data is limited by the local disk although
the hive needs none of it. fsync must still touch only that disk.

## Design

The journal is durable as a prefix, so a record cannot be appended before it is known which bytes it
needs. So the order is reversed: chunks are prepared and offered first, and their record waits in
memory. It is journaled when all its chunks are confirmed, or earlier with the unconfirmed bytes.

The plan was to omit duplicates. The same argument covers a *new* chunk once it is uploaded: the hive
holds the bytes and the prepared reference. That needed no extra code.

## Measurements

4 mounts and 3 nodes on one 32-core virtual machine with a load average of 40 to 80 from other work.
Variants alternate on new clusters. CPU figures are steadier than rates.

`mount_benchmark --library-size 128MiB`, on disk. "Always" journals each record as soon as it exists.

| Duplicates | Always: GB/s | Omitting: GB/s | Always: host CPU s/GB | Omitting |
|---|---|---|---|---|
| 100% | 3.27, 3.26, 2.44 | 4.90, 3.86, 4.91 | 0.95–0.98 | 0.70–0.76 |
| 80% | 1.49, 1.29, 0.74 | 1.94, 1.92, 2.10 | 1.26–1.36 | 0.99–1.00 |

## The 100 ms deadline defeated it for new data

The first version journaled every record after 100 ms, and let the backlog grow to 1.5 s. A writer that
is faster than the hive then always misses the deadline. In a profile on tmpfs, writing the journal
and reading it back was the mount's largest cost. Two changes were measured together, because neither
works alone: a record waits up to 900 ms while the hive makes progress, and bulk writers get only a
small buffer (then 16 MiB plus 40 ms of the commit rate).

| New data, tmpfs | Before | After |
|---|---|---|
| Host CPU s/GB | 2.89, 3.41, 2.96 | 2.11, 2.39, 2.19 |
| Worst lag, ms | 1649, 1812, 1597 | 495, 489, 484 |
| GB/s | 0.28, 0.39, 0.29 | 0.28, 0.31, 0.25 |

The rate did not improve: the nodes were the limit. These runs also include the one-second stall of
[083](083-push-batching.md).

The costs: data of an open file that nobody has synced becomes durable after up to about 1 s, and not
100 ms. That matters only because `sync` never reaches a FUSE daemon. And one large file is written at
the hive's speed, not the local disk's; files that are closed or synced often still use the journal
as a burst buffer.

Not tried: letting fsync wait briefly for Offer answers. Each fsync of a large file journals the
unconfirmed part of the buffer, up to about 40 MiB, duplicates included.
