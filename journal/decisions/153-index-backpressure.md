# Bounding the index's memtable, and the stalls of fsck

## The memtable

Nothing slowed `Apply` while flushes failed or lagged ([150](150-chunk-table.md)).

| Option | Verdict |
|---|---|
| Exit, as for the key-value store | A slow flush is no error, and a restart loads the same log again. |
| Refuse uploads at the leader | It does not know its followers' memtables, and GC writes to the index too. |
| Pause `Apply` | The Raft log then grows in memory instead. |
| Pause the log writes | Entries that are durable already still apply, and a sweep of a few bytes writes 4,096 rows. |
| Pause both, at four times the flush size | Chosen. Raft already handles a stalled disk: the leader hands over, and a follower's window fills. |

Repair and compaction write outside Raft, so they wait between batches. The pause ends at the next Raft
tick, up to 50 ms late.

## Crash safety of the runs

| Question | Answer |
|---|---|
| Is a failed sync retried on the same file? | No. Any error abandons the run, and the next attempt writes a new file from memory or from the inputs. |
| Short writes | `File::Write` repeats an incomplete io_uring write with blocking calls. A short read is corruption. |
| Is the directory synced before the manifest names a run? | Yes, after the file. |
| Is a run removed while a durable manifest names it? | No. The list of garbage is fixed before the flush of the manifests. |
| A large merge fails, as on a full disk | **Two faults.** It blocked all smaller merges, so runs accumulated. And its partial output counted as 0 bytes of garbage, so retries could fill the disk for 30 s. Both are fixed, with no directed test. |

## The stalls

[151](151-billions-of-chunks.md) left undiagnosed why nodes stalled during `fsck` of 100 million files. The first
guess was the sort of one large bucket of link keys. But directories spread over all slots, so buckets are small.

The cause was `YieldBudget`, which had been added against starvation. A step lasted a quarter of its wait, in
*estimated* time, at 1 µs a row. A row really costs several µs, and `fsck` runs three scans of each shard at
once, so each step lengthened the others' waits until all reached the limit of 100,000 rows. A node with one
loop then answered no ping. A step now also ends by the clock; the estimate remains for the simulator.

With 2.15 million files on 3 nodes with one loop each, one run each on a machine at load 60, the longest
intervals between two `epoll_wait` calls of a node were:

| | Longest turns, s | `fsck` |
|---|---|---|
| Before | 7.06, 6.43, 6.23 | 42 s, not clean; a holder that is silent for 7 s counts as empty |
| After | 0.14, 0.12, 0.08 | 19 s, clean, on the same pool |
