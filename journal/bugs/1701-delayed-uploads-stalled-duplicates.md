# One new chunk stalled a stream of duplicates

## Problem

Four streams of duplicates reached 3.2 GB/s, less than at 80% duplicates, whereas one reached 1.6. Before [1302](../decisions/1302-merging-uploads.md) they reached 4.8 to 5.1.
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

## Gain

Three alternating runs on an idle machine with 32 EPYC cores and Linux 6.18, with the old rule behind a switch:

| | Old rule | New rule |
|---|---|---|
| `write-100`, GB/s | 3.04, 3.33, 3.15 | 5.40, 5.46, 5.40 |
| `write-80`, GB/s | 3.97, 4.47, 4.25 | 4.36, 4.54, 4.31 |
| `write-100`, mean ms from a file's close until another mount sees it | 51, 55, 47 | 7, 6, 6 |
| `write-80`, the same | 30, 28, 25 | 16, 16, 18 |
| `write-80`, node CPU s/GB | 1.36, 1.30, 1.33 | 1.40, 1.36, 1.36 |

The rates of `write-80` overlap. It is now at 67% of the [roofline](../decisions/1700-limit-of-cached-writers.md), and `write-100` at 83%. A pipeline of 64 MiB gave `write-80` 4.57, 4.57 and 4.41, which is too little to
spend the memory on. We did not measure what the shorter delays cost the nodes of a pool with many shards, where more uploads merge.
