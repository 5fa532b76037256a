# 1502: The slowest requests under five faults, and a mark for a lasting delay

`bench/slow_requests.py --seconds 3 --directory /dev/shm` on an idle 32-core machine: 12 nodes in three racks, four mounts that write at 80% duplicates, and four
that write and read small files. Three alternating runs of 4a1b51c3 and of the same commit with the new mark. The healthy pool committed 2.6 to 3.0 GB/s
(1.3 in the first, cold run), with a p99 visibility lag of 21 to 50 ms for large files and 32 to 51 ms for small ones. The table has the second 3 s of each fault.

| Fault of one node | GB/s | Large files, p99 lag in ms | Small files | `status` |
|---|---|---|---|---|
| 40 ms of delay each way, before | 0.64, 1.04, **0.04** | 258, 444, 1,490 | 271, 267, 1,324 | `ok` |
| The same, with the mark | 2.55, 2.66, 2.51 | 28, 80, 81 | 48, 41, 94 | `node_slow` |
| A link of 25 MiB/s, all six runs | 2.5 to 2.8, and once 0.8 | 24 to 35 | 37 to 69 | `node_slow` |
| It runs for 10 ms in every 50, all six | 2.1 to 2.3, and once 0.8 | 93 to 227 | 95 to 150 | `ok` |
| It is stopped and started every 5 s, all six | 2.6 to 2.7 three times; 0.7, 1.5, 1.6 | 23 to 43 four times; **1,865, 1,990** | 35 to 73 | `ok` |
| Another host writes 1 KiB files on 32 threads, all six | 2.0 to 2.9 | 21 to 26 | 34 to 38 | `ok` |

The three rates under 0.9 outside the first row are all from the first run, whose machine was also slow without a fault.

## The delay

A delayed node was an outlier in each routine probe, but passed the larger ones, which compare bandwidth and ignore anything under 100 ms. Yet each batch of a host
waits for its slowest holder. Now a node also counts as slow while nearly all of its routine probes take 20 ms and four times the median: a score rises by one
for such a round and falls by two for any other, and must reach six. The mark follows about 5 s after the delay starts, so the first seconds are as slow as before.

A plain threshold of 20 ms was not built. Queues give single rounds of that latency in any busy pool, and a mark moves all of a node's leaderships.

## What remains

- **The rate of 0.04 GB/s** fits the write throttle: it admits half a second of recent commits, so a lag above that, from latency alone, lowers the rate to its floor. This is inferred, not traced.
- **A node that is stopped for four fifths of the time** answers some probes at once, and gets no mark. The pool keeps 80% of its rate, but the lag grows three to five times.
- **A restart sometimes holds large files for 1.9 s.** That is the length of `kProgressTimeout`, after which the extra voters receive the bytes. Not traced either.
