# Repair of damaged containers filled the node

**Found by** an independent tester (a model). In a pool that was 75% full they zeroed a third of one node's containers.
Repair stopped for good, every host got `ENOSPC`, and `gc --wait` exited 0.

## Cause

A damaged copy keeps its location until it is replaced, and repair runs in hash order. So every damaged container stayed in
use until the last of its replacements was written. Repair ran until both reserves were gone, and could overshoot them by all
of its concurrent batches.

## Fix

- Each batch reserves its bytes first, and leaves the journal reserve.
- A refused batch drops its damaged copies, but only those that a peer has just delivered intact. Their containers empty.
- Compaction removes a container as soon as it is empty, and not 30 s after its failed attempt to move the damaged records.
- `gc --wait` alternates repair and compaction while that makes progress.

## Which repairs may use the journal reserve

| Option | Verdict |
|---|---|
| None | A node that restarts in a full pool has missed journaled uploads, and would stay degraded. |
| The last batch of a shard may take a quarter | Built first. Reading the history audit of a full pool showed that it has the same fault. |
| Down to the level of the fullest peer | Rejected on paper: peers hold other shards. |
| All, if the node's whole backlog fits and no disk has failed | Chosen. The node then ends where it would be without the fault. |

The backlog is the sum of the sizes that the last pass had to refuse. An estimate from the mean size can be ten times too high
when small writes follow large ones.

## Cost

Writers can get `ENOSPC` for the seconds between a refused batch and the compaction. A damaged copy that is dropped
is fetched twice. Sizes are counted before compression, so a repair that would just fit may wait.

## Tests

`full_pool_repair_test.cc`, at 50%, 75% and 90%.
