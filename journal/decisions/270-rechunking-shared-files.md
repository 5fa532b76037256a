# Re-chunking files that share chunks

## Problem

12.8 MiB of random 4 KiB writes to a 256 MiB clone became 161 MiB once the pool had settled. The leader rewrote every touched chunk,
while the base still held the old one. But an unshared file must still be rewritten, or its overwritten bytes are never freed.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Never re-chunk a clone | Misses copies that were merely deduplicated, and frees nothing once the base is deleted. |
| Split first, and compare new bytes with freed bytes | Exact, but every later check reads the file's data again. |
| Keep every chunk that has other references | Two files that received equal 4 KiB blocks in different orders would keep each other fragmented. |
| **Keep shared chunks only in a file that maps a part of one** | 1.00 times the written bytes, and nothing extra after the base's deletion. |

A chunk is shared if the index counts more references than the file has nearby extents. Those counts lag by an epoch: a new clone's chunks
would look unshared. So a file waits until an epoch has counted its last write, and `gc --wait` runs a third epoch if any file needs it.

Nothing tells a metadata shard that a count has fallen. So it marks such files, and scans their maps every ten minutes, at 5,000 extents a
second. The mark is a row of its own; keeping the flagged ranges instead would have made the 30 s pass read every clone.

## What failed

The first version failed the history test, which compares the chunks of an image with those of its sequential copy. If that copy
exists, taking its chunks costs nothing. So the mark holds the offset up to which the boundaries are those of a sequential write. Each
scan splits from there, and stops at the first chunk that nothing references, usually after reading four extents.

The second version leaked: clones that had all overwritten the same part of a chunk kept it for each other. After 6,000 overwrites of a
16 MiB clone, it and its own clone kept 28.3 MiB without the base. One mapped byte could keep a whole chunk.

| Also rewrite a shared chunk if | Verdict |
|---|---|
| All its references are remainders | Exact, but the index would need a second count. Not built. |
| References times mapped bytes are below its size | References count extents, not files, so fragments and further clones hide the waste without bound. Not built. |
| The file maps at most half of it | With the base present, a write can cost twice its size. Not built. |
| **The file maps at most a third of it** | A kept chunk is under three times its mapped bytes, and a rewrite adds at most half of the overwritten bytes. The example keeps 17.3 to 17.9 MiB. |

A simulated pool, with one run for each share of a 4 MiB clone that random 4 KiB writes replaced:

| Overwritten | 5% | 30% | 45% | 55% | 65% | 75% | 85% | 95% |
|---|---|---|---|---|---|---|---|---|
| Added / written bytes, with the base | 1.00 | 1.00 | 1.01 | 1.06 | 1.22 | 1.24 | 1.16 | 1.05 |
| Stored / content bytes, with a second clone and no base | 1.05 | 1.30 | 1.43 | 1.46 | 1.26 | 1.11 | 1.02 | 1.00 |

## Limits

- Clones that all overwrote the same part of a chunk, below two thirds of it, keep each other's copy of it, and stay fragmented.
- So do distant repeats of a chunk in one file, if each was partly overwritten.
- A clone keeps two more extents for each small write. The speed of reading it was not measured.
