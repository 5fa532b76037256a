# Records that hold whole writes

## Problem

Three rules conflict. Chunk boundaries depend on content alone. fsync needs all bytes now. And every
committed version must be the result of a prefix of the write calls.

## Options

| Option | Fault |
|---|---|
| End each record at the last chunk boundary. | A crash, or a reader of a silent owner, sees a write torn in the middle of a sector. |
| Force a cut at the end of each batch. | One garbage chunk per batch: an estimated 1 to 4% of all uploads. |
| End the record at the last whole write before the boundary, inside a chunk. | The chunk belongs to two records. |

The third is built. It is cheap because a Prepare is not tied to a record: chunks share a guard that
releases the Prepare when the last of them is destroyed. That also lets one Prepare serve many files.

Only fsync, and a write that has waited 50 ms, force a cut. The cut stores just the bytes since the
previous one, so a log line costs its own size. The stream keeps its tail in memory, and the real chunk
later replaces the provisional ones. A slow writer therefore uploads its data up to twice.

Non-sequential writes are merged per batch, and the batch is always cut whole: holding back a later
write could hide an earlier one that it had overwritten.

## Mistakes

- A stream that a truncate or a distant write interrupted kept its divided tail, with no re-chunking
  flag. The re-chunking property test found it. Every end of a stream now joins the tail.
- A clone stopped at the source's first uncommitted byte, so one `copy_file_range` became two records,
  and the power-cut test saw half of it. The clone now drains the source first. A clone of more than
  2,048 extents is still several records.
- Tails were unbounded over many open files. They now share a budget, past which idle streams end.
