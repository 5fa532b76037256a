# Reference counting, restart and fsck at 2 billion chunks

[151](151-billions-of-chunks.md) ended with four costs that grew faster than the pool: counting, restart, the
empty epoch and `fsck`. None needed a large pool to show. They depend on the chunks *per node*, so six virtual
machines with 2 vCPUs reproduced all of them for 1.5 core-hours a run.

## Causes

| Symptom | Cause | Change |
|---|---|---|
| A restart blocked the loop for 25 s. Empty epochs grew, and leaders were deposed with no fault injected. | RocksDB keeps a deleted value until a compaction reaches it, and a scan reads it. The index log, the outbox and the sorter's rows were each scanned from their first key: gigabytes, the outbox every 5 s. | A. The outbox has numbered rows and stored bounds, and the manifest names the first log row. |
| The same, and slow pulls | The sorter spilled into RocksDB, read and sorted a whole bucket for each page, and served one pull at a time. | A. An external merge sort into a temporary file, with a block index. Pulls are concurrent. |
| Counting fell ever further behind | One page was in flight against four uploads. And the sweep took all chunks stored *during* the delivery, whose Prepares belong to the next epoch: it looked each up at random, condemned it, and the next epoch revived it. So a long epoch made the next longer. | B. Up to 8 pages in flight. New chunks have their own queue, which is swept only up to the epoch's start. A batch whose chunks all had a delta needs no lookup. |
| `fsck` was quadratic | A window of 393,000 hashes touches every container of its shard, so a shard of 9 million was read 24 times. | C. A window is divided by container into up to 16 partitions in a temporary file. Pages have 16,384 rows. |
| The outbox was larger than the file maps: 957 MB against 387 | A new chunk had three deltas, since a host releases its Prepare one commit late. | D. The release is netted into the previous commit's row. Afterwards, at twice the size, 782 MB against 778, both with deleted rows. |
| 8.5% of all CPU time in the memtable's hash table | 48-byte slots, probed again for each row of a flush | E. 8-byte slots over a dense array, a bucket sort and prefetching. |
| RocksDB's compaction was 18% of all CPU time | See below | F. Files of 16 MiB. G. Raft checkpoints scale with `node.memory`. |

## Results on six machines

`large_pool.py chunks --count 45000000 --sizes 1`, one run each, in this order on the same machines. Three
alternating runs were not affordable, so only the large differences mean anything.

| | Before | A | A to F |
|---|---|---|---|
| Ingest, s | 201 | 228 | 198 |
| From its end until all references were counted, s | 174 | 156 | 9 |
| Node CPU time until the epoch that ran at its end had finished, s | 1,207 | 1,306 | 1,002 |
| The next epoch, s | 160 | 30 | 0.5 |
| Restart, s | 66 | 11 | 0.9 |
| Epoch with no garbage, s | 0.32 | 0.033 | 0.033 |
| Deleting 786,000 chunks, s | 9.0 | 6.0 | 5.0 |
| `fsck`, s | 100 | 74 | 57 |
| `fsck --deep`, s | 136 | | 52 |

The ingest rate is unchanged, but it now includes the counting. With G and 4 GiB, 115 million chunks, which is
the large run's share for each node, took 12 s to count, 3.4 s to restart and 141 s for `fsck`: linear.

B and E together, in `index_benchmark` at 5.7 million chunks, alternately on a shared machine: ingest and first
count 8.08, 7.47, 7.58 µs against 6.03, 5.87, 6.18. **Offers became slower**: a duplicate 2.86, 2.56, 2.72 µs
against 3.82, 3.14, 3.47, and a new chunk 0.42, 0.39, 0.41 against 0.53, 0.51, 0.67.

## Write amplification

A copy of a 32-byte chunk occupies 245 bytes, but a node wrote 1,800 bytes for it, and now 1,500. About
half is RocksDB, which rewrites its first level at every fourth flush. A model of the store's writes gave:

| Options | Bytes written for each copy | Peak size, MB |
|---|---|---|
| As before | 667 | 1,844 |
| Files of 16 MiB (chosen) | 570 | 1,921 |
| And 8 files in level 0 | 474 | 2,096 |
| Blob files for values over 8 KiB | 483 | 3,201 |
| Blob files, files of 16 MiB, a first level of 64 MiB | 371 | 3,161 |

More files in level 0 would slow every scan of the metadata, and blob files cost 70% more space. For a chunk of
64 KiB the whole amplification is 2%, so neither is worth it.

## GC under churn

The 9 to 29% of [151](151-billions-of-chunks.md) compared runs of 15 s with runs of up to 174 s. With equal,
alternating runs of 25 s on six machines, and an epoch every 5 s:

| | MB/s without GC | With GC | Node CPU s/GB without | With |
|---|---|---|---|---|
| Before | 238, 219, 254 | 238, 227, 252 | 8.2, 9.2, 7.9 | 9.5, 9.1, 8.5 |
| After | 188, 192, 205 | 201, 205, 201 | 9.5, 9.0, 8.5 | 9.2, 9.0, 9.2 |

The second row ran 55 minutes later, beside other machines, with the new throttling for lagging replicas, and with
pauses for the removal of containers, so the rows do not compare. `vmstat` showed compaction copying chunks that the next epoch deleted. A
container that becomes due while chunks are condemned now waits for one more sweep; its own gain is within the noise.

Runs of 25 s are too short for the containers to stop growing. Runs of 80 s on 10 machines cost 3 to 5%
(`docs/reference/scale.md`). That pool had 5 million chunks and the old one 304 million, where the scans of deleted rows may
have added to the cost; churn was not repeated in a large pool.

## Repair

A wiped node took 18 µs of CPU time for each tiny copy, and its sources 8. The profile is flat, with RocksDB's
repair queue at a quarter. It was left alone, because writers now wait for a lagging replica. That was wrong.

## The run on 108 machines

The figures are in `docs/reference/scale.md`. It ended with a clean `fsck --deep`, but not unattended.

| Event | Cause | Response |
|---|---|---|
| From about 750 million chunks, one node stored no more bytes. | A chunk without its bytes cost a RocksDB lookup and an insert, more than one with them. So a node that missed some stalled for over a second, counted as silent, and was no longer waited for. | New chunks join the repair queue with no lookup. Whether that ends the cycle has not been run at this size. |
| With the writers paused, it still repaired under 2,000 copies a second. | It was applying its backlog of entries, and compacting. | Its 10.6 GB were copied to a machine with 8 vCPUs, under the same address, in 3 minutes. Removing it would have meant copying its shards whole, which had failed in 151. |
| There it took in about 150,000 copies a second, a third of them new. | It had 6 loops, and repair now reads from both other holders and skips the local read of an absent copy. | The three were not measured apart. |
| Three members ended, with their nodes. | The generator logged a warning into its JSON report. | It logs to standard error. The members resumed, with their ingest reports rebuilt from directory listings, so the ingest's CPU totals omit four members. |
| The last epoch took over 3 minutes. | It held about 500 million chunks. And a restarted leader has no batch counters, so it sweeps by lookups. | Open: the counters are only in memory. |
| For 25 s of that sweep, one node stalled for about 5 s at a time. | Inferred: a step applied up to 128 KiB of commands, and a sweep of 4,096 chunks has about 20 bytes. | A step also ends after 20 ms. It has no directed test, as the simulator's clock stands still within a callback. |
| Seven nodes took 11 to 36 s to restart. | Not established. Most had been busy in that sweep, so they probably applied it again: checkpoints follow the log's bytes, not its cost. A copy of one node's directory later opened in under 2 s. | Open. |

At 108 machines an idle pool already uses about a fifth of each, and during the ingest most were 20 to 45% idle,
waiting for the slowest.

## Wrong guesses

- That the restart was spent on the records of open containers.
- That a counter for each epoch could replace the sweep of new chunks. One short-lived chunk in a shard would
  have defeated it, so it would have helped only the benchmark. The counter is for each batch.
- That the queue's end at the start of an epoch covers all earlier uploads. It missed those in the log that
  were not yet applied, which a test of full disks showed. The collector now first commits an empty command.
