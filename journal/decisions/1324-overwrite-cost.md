# The nodes' cost of a random 4 KiB overwrite

## Problem

An overwrite cost three nodes 116 µs, and 58% of that was in `ReplaceExtents`. For each range it opened a RocksDB cursor (19 points),
stepped over the older versions of the page (8), decoded up to 64 runs (11) and encoded them again (13). The chunk path was under a third.

## Changes

- The ranges of one record ascend, so the decoded pages stay in a window while later ranges fall into them. Pages split exactly as
  before, because replicas of release 0.3.0 must have the same rows.
- A scan no longer advances the store's cursor past a row that the write buffer replaces, unless it continues.
- The encoder collects bytes in an array of its own, instead of appending each to a string.

## Result

One alternating pair on a busy machine gave 106 µs before and 83 after, for 16,384 overwrites of a 256 MiB file with an fsync after
each 1,024. `bench/node_cost.py` on an idle machine gave 111 (106–113) and 85 (80–86), with the changes of 1320 to 1323. The target of 0.35 is missed. `ReplaceExtents` is still half of the profile: 28 points for the cursor, 10 for decoding and 9 for
encoding. A record had about 1.3 ranges in each page, and in a large image it would have one.

Reaching the target needs a file map that does not rewrite 3 KB for one extent, such as small delta rows that are merged into
the pages later. That is a new row format, and every reader of pages would have to merge.
