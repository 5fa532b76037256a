# What replication costs, and how it was reduced

All figures come from a 32-core virtual machine that other work held at a load average of 25 to 70,
with one shared disk. CPU time is more reliable than latency or throughput here. `raft_benchmark`
reports the CPU time of all three replicas.

## Where the time goes

| Case, before the changes, on tmpfs | Rate | CPU per operation |
|---|---|---|
| One commit at a time | 2,100/s | 920 µs |
| 1,024 callers on 32 groups, one loop per node | 336,000/s | 7.3 µs |
| Read barriers, one caller on each of 32 groups | 109,000/s | 13.5 µs |

No function of the core exceeds 1% of the profile. The cost is in thread wake-ups and system calls,
so it follows the number of messages and disk operations. In the main job with new data, a group's
step is 12% of a node's CPU time, of which 10 points are the state machine and RocksDB. The rest of
the node is TLS, TCP and container writes. Attachments are not copied between the socket and the
chunk store.

## Read barriers ask a majority only

With duplicate data on 24 nodes, an Offer is 2 messages and its read barrier is 4. A round now goes
only to the followers that confirmed the previous one. Each 50 ms tick resets the choice and repeats
an unconfirmed round to all, so a follower that stalls delays reads by one tick at most.

| Three alternating runs | Before | After |
|---|---|---|
| CPU per barrier, 32 groups (µs) | 10.6, 7.2, 6.6 | 3.9, 3.8, 3.9 |
| Latency of a single barrier, p50 (µs) | 48, 53, 45 | 28, 26, 28 |
| Node CPU, 24 nodes, all duplicates (s/GB) | 1.44, 1.25, 1.84 | 1.22, 1.17, 1.59 |
| Throughput in those runs (GB/s) | 1.51, 1.66, 2.67 | 1.59, 1.49, 1.76 |

Throughput followed the other load and shows no gain. Leader leases would remove the barrier, but
the safety of garbage collection rests on Offers and must not depend on a clock.

## One disk operation per frame

A write and a sync were two trips through io_uring's worker threads. A frame is now one `RWF_DSYNC`
write. The first comparison, three pairs with the new version always second, showed it at less than
half the commit rate (935, 185, 311 against 2,351, 453, 701 per second). In ABBA order:

| One commit at a time, on ext4 | Before (8 runs) | After (5 runs) |
|---|---|---|
| CPU per commit, median and range (µs) | 646 (550 to 712) | 333 (256 to 1,065) |
| p50 latency, median and range (ms) | 0.76 (0.66 to 2.1) | 0.64 (0.50 to 22) |

Three more runs of the new version printed nothing within their limit of 2.8 s. The change is kept
for its CPU time. Its effect on latency is within the noise of this disk.

## Commit notices and store batches

The leader announced the commit of an attachment at once, so that followers could serve its chunks.
They now serve chunks that are not applied yet, so the commit index waits for the next request or
tick. A second change kept each replica's store batch in memory until it reached 32 KiB, so that the
applied index and the summary keys were written less often.

| Three runs each, in mixed order, 3 nodes, 80% duplicates | Node CPU (s/GB) |
|---|---|
| Before | 2.29, 2.11, 2.09 |
| No commit notice (kept) | 1.95, 1.98, 1.91 |
| Also deferred batches (no measurable gain; commit "Defer store batches", then reverted) | 1.95, 2.02, 1.82 |

## Failover

`bench/failover_benchmark.py`: four hosts each write and drain ten files of 0.5 or 1 MB per second.
The table has the longest write-and-drain around each event, for three nodes in turn.

| Event | 3 nodes, 0.5 MB (s) | 3 nodes, 1 MB (s) | 24 nodes, 0.5 MB (s) |
|---|---|---|---|
| Kill | 0.47, 0.73, 1.05 | 0.54, 1.02, 1.38 | 0.43, 1.04, 0.62 |
| Restart | 1.02, 1.04, 1.20 | 1.02, 1.06, 1.00 | 0.75, 0.55, 0.26 |
| Pause | 1.26, 1.28, 1.84 | 2.04, 1.31, 1.77 | 1.27, 1.27, 1.43 |
| Resume | 0.99, 1.04, 1.06 | 1.31, 1.02, 1.06 | 1.26, 0.86, 0.53 |

A returning node costs up to a second too. Leadership moves back to it, and a new metadata leader
waits until its predecessor's read leases have expired.
