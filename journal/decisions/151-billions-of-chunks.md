# Two billion chunks and 100 million files

The figures are in `docs/reference/scale.md`. The index itself is the subject of [150](150-chunk-table.md).

## The load

A copy of a 32-byte chunk takes 216 bytes: 96 in a container, 73 in the index and 47 in a file map. Six
billion copies need 1.3 TB, so 108 machines with 32 GiB each. The first plan separated tiny chunks by holes,
with the pool's real parameters. But a host limits its backlog by logical bytes, which would have kept about
1,000 chunks in flight. So the generator overrides the chunk size for its own host, and real mounts share the
pool. It also sorts a file's chunks by shard; otherwise each upload would have had 19.

## What broke

| Size | Fault | Fix |
|---|---|---|
| 2 million chunks | A record too large for one journal entry was divided into one range per extent, and each rewrote a page of the map: 83 µs of node CPU per chunk. | Ranges stay joined: 20 µs, with the deferred batches of 150. |
| By reading | `fsck` made one random read per copy. | It verifies windows in disk order. With 2.1 GB of 64 KiB chunks, 3 alternating runs on a shared machine: `fsck` 1.22, 1.38, 1.97 s against 0.24, 0.34, 0.25; `--deep` 4.44, 4.93, 5.19 against 2.77, 2.84, 3.23. The newer program also had other changes. |
| By reading | `fsck` reported a prepared chunk as lost if it was uploaded between the listing of the copies and that of the index. | It lists such a chunk's copies again. |
| By reading | The sorted recounts stayed on disk until the next `fsck`. The periodic reaper never used its grace period. | Both corrected. |
| 20 million | An epoch commits its pages in turn: 25,000 chunks/s per shard at 512 a page. | Pages grow to 4,096. |
| 20 million | A start verified the last group of each open container with one read per chunk. | Merged reads. No gain was measured; see below. |
| 600 million | One epoch ran for over 5 minutes. On six slow machines a turn of the loop took over a second, and sorting deltas yielded every 4,096. | `YieldBudget`: a step lasts a quarter of its wait. |
| 1 billion | With a non-empty repair queue, each new chunk cost a RocksDB lookup, so a lagging node became slower still. | No lookup for a new chunk. |
| 2 billion | Those nodes took up to 100 s to start: they looked up every record of every unsealed container. | Only if something is missing, and in the background. They then started in about 25 s. |
| 2 billion | Repair took 128 chunks per round trip. The first fix, 2 MiB a batch, was worse: 24 batches of 2,000 chunks held the loop for seconds, and by the restart rule 49 shards waited for those nodes. | At most 256 chunks a batch. |
| 2 billion | A new metadata leader needed over 30 s to sort 13 million deltas. Each chunk shard gave up, and was retried only after all others. | A timeout of 10 minutes. |
| 100 million files | `fsck` never ended. Link sums are all 0, so one page read a whole shard without yielding; the leader was deposed, and its successor began again. A change that had made full pages cheaper had made this case quadratic. | The read yields, and its step grows. |
| 100 million files | `fsck` twice failed when a shard's three nodes each stalled once for 1.25 s. | It tries each three times. That ran only in the simulator, and the stalls were not diagnosed. |

## How the largest run ended

Raft commits with a majority and nothing slows writers for the third replica, so five machines ended 13 to
28 million copies behind, and repaired 4,000 to 24,000 a second. Removing four of them to spread that work
was a mistake: their shards had to be copied whole, at about 10,000 chunks/s each. A fifth machine was lost
at the same time, a receiver's disk filled, and 250 million copies were left to repair when the budget for
machines ran out. The epoch that had started near the end of the ingest never finished, through two restarts
of the pool and the moves. A sample of 57 million chunks then read back correctly.

## Open

[154](154-counting-and-fsck-at-scale.md) continues from here.

- A large epoch is slow to survive leader changes, since only the leader holds the sorted deltas. Sealing
  in bounded parts would fix that, and would also bound the outbox, which took about 100 bytes per copy.
- Repair fetches in hash order, which costs its source one random read per chunk. That suits 64 KiB.
- Restarting a whole pool took longer at each larger size, also after the fixes. One node needed 22 s at 304
  million chunks, of which opening the index should be under a second. It was not profiled.
- GC cost the foreground 9 to 29% at 64 KiB, where the index needs under 1% of a core. So the cost is
  probably that of the epochs' fixed work, the flush before each removal of containers, or the removals
  themselves. It was not profiled, and the runs without GC were too short to be a fair baseline.
- Two of the regression tests first passed without their fixes. Removing each fix showed that.
