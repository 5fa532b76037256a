# Unbounded work in one entry of a file map

The developers (models) had recorded two costs, in [003](../decisions/003-metadata-operations.md) and
[123](../decisions/123-publishing-without-a-prepare.md). A tester (a model) showed the first: a hole in a file of 17 million
extents delayed another host's `mkdir` by 12 s. The fixes belong to rule version 3.

## Holes

Detaching pages recounted `mapped_bytes` over the whole map. It now counts the remaining pages or the detached ones, whichever are
at most 2,048. If both are more, about 8 GiB each, the background removal of the pages subtracts their bytes. `st_blocks` is then too high
until the next pass of the reaper and the host's next fetch of the inode. An exact count would need a tree of sums, and so a new format of all maps.

A range with both holes and extents was not detached at all, and now is.

## Tombstones

A file that was cut to a size above 0 grew into the keys of its deleted pages, and each scan stepped over them. It now grows into a
new segment. A new segment at each truncation would make the inode grow without limit, so a last segment of up to 64 pages moves into it.

Tests: `HoleInALargeMapReadsABoundedNumberOfPages`, `TruncationEndsTheOvercountOfAnEarlierHole` and
`RepeatedTruncationAccumulatesNeitherTombstonesNorSegments`.
