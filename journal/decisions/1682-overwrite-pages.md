# Overwrites without delta rows

## Problem

A random 4 KiB overwrite cost the nodes 0.82 of its cost in release 0.3.0, against a target of 0.35. Journal 1324 proposed delta rows for file maps.

In a profile of `bench/node_cost.py --rows overwrites`, `ReplaceExtents` took 50%: 20 points for RocksDB's cursor, 10 for decoding the page, 8 for
encoding it, and the rest for copies of it. The other half is the path of the 4 KiB chunk, on three replicas. So **a file map that cost nothing would reach 0.41**.

## Options

| Option | Verdict |
|---|---|
| Delta rows for each page | An overwrite must release the references of the extents that it replaces, so it still reads the page. That saves only the encoding, and RocksDB's write amplification. |
| Delta rows that are written without a read, and merged later | This is the design for maps that exceed the caches. But `mapped_bytes` and the references would lag until the merge, and snapshots, `fsck`, the re-chunker and every read would have to merge rows. It cannot reach the target either. Not built. |
| A cache of decoded pages | It needs memory and invalidation, and an error in it would make replicas diverge. |
| **Use the write buffer as that cache** | Chosen. Pages do not overlap, so a buffered page that spans the range is the one that the cursor would find. The rows stay those of 0.3.0. |

The write buffers of a shard hold up to 8 MiB, and less on a node with many shards. Overwrites that are spread evenly over a larger map still open a cursor for each page.

## Changes

| Change | Gain |
|---|---|
| No cursor for a buffered page | RocksDB's scans fell from 20% of the profile to 1% of the smaller total |
| Extents are spliced in place, and a page is moved instead of copied | With the expansion of runs, from about 6% to 2% |
| A varint is converted as one word, with no loop | For pages alone: encoding 59 and 50 ns a run before, 41 and 33 after; decoding 63 and 52, then 38 and 37 |
| Inlining the decoder's one-byte case, and decoding into the vector's element | None: 53 and 56 ns before, 55 and 60 after. Not kept. |

Three alternating pairs on four cores of a busy machine gave 87, 85 and 71 µs before, and 60, 54 and 58 after. `ReplaceExtents` is now 34% of the profile, and 20 of
those points are the decoding and encoding of the page.

On an idle machine, bf71878e cost 86, 80 and 91 µs, and the commit with these changes and that of 1680 cost 57, 55 and 60. That is 0.48 of the 119 µs of 0.3.0, so **the target is missed**.
The image has 512 MiB; a larger one was not measured.
