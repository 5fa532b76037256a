# One new chunk stalled a stream of duplicates

## Problem

Four streams of duplicates reached 3.2 GB/s, less than at 80% duplicates, whereas one reached 1.6. Before [1302](1302-merging-uploads.md) they reached 4.8 to 5.1.
The median handler of a write took 45 µs, and the mean over 400: each writer waited 0.9 s of 4 at the pipeline's limit, for up to 93 ms at a time.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| The metadata leader is saturated | No thread of a node was 15% busy. A Commit took 1.7 ms, and an Offer 0.1. |
| A waiting writer's Prepare is delayed | Sending it at once gave 3.4 and 3.8 GB/s. |
| The pipeline is too small | With 72 MiB instead of 32, the writers waited at the memory limit: 3.5 GB/s. |

## Cause

The chunk that spans two runs of duplicates is new. A node may hold an upload under 1 MiB for as long as its host allows, and the host derived that time from its batch of 8 to 16 MiB and from its
upload rate, which was near 0. So the chunk waited up to 128 ms, and the file's later records behind it. A node that only one host uses holds nothing, which is why a lone stream did not show it.

## Fix

The limit falls with the rate of all stored bytes, and in proportion to the uploaded share of them. It is unchanged for new data.
`FewNewChunksDoNotStallAStreamOfDuplicates` needs 496 ms for 240 MiB without the fix, and permits 300.
