# Saturated and slow members of coded shards

All figures are from four cores of a busy machine, with 12 nodes and 4 mounts on those cores.

## Where the disks are the limit

That is the case for which coding was built, and it had never been measured. `bench/erasure_coding.py --disk-rate 16MiB --mebibytes 512` limits each node's writes, its log included. The
chunk bytes alone would allow 0.067 GB/s with three replicas and 0.131 with 4+2.

| | GB/s | Container bytes for each byte | Chunks with whole copies, of about 6,500 |
|---|---|---|---|
| 3 replicas | 0.053, 0.056, 0.057; later 0.058, 0.056, 0.057 | 3.03 | |
| 4+2, before | 0.064, 0.060, 0.083, 0.096, 0.071 | 2.25, 2.15, 1.77, 1.52, 1.94 | 2,883, 3,062, 1,259, 0, 2,030 |
| A member that answered in the last 300 ms is not late | 0.101, 0.090, 0.085 | 1.57, 1.55, 1.68 | 246, 116, 790 |
| Plus the latency of that answer (kept) | 0.098, 0.103, 0.105 | 1.52, 1.55, 1.52 | 0, 139, 3 |
| 6+2, one run | 0.119 | 1.36 | 0 |

So 4+2 gave 1.1 to 1.7 times the rate of replicas, and now gives 1.69 to 1.84. The target is 1.9, and the bytes allow 1.98. What remains was not profiled; a run lasts only 5 s, and six members log each entry.

In a saturated pool the whole queue forms at one member, while the others answer at once. The leader took that member for late, abandoned the batch, and wrote three copies, which tripled the load of those bytes. The first change
was not enough because twelve leaders share the member, so each of them sees few of its answers.

## Slow links

A link of 25 MiB/s passes the largest probe in 40 ms, under the 100 ms of a slow mark, and yet every batch waits for it. Before, both of two such nodes were marked in two of four runs (journal/decisions/1341).

That entry proposed that leaders' reports mark a node. They cannot, for the reason above: the busiest node of any saturated pool would be marked, and up to half of the new data would get three copies. So a report only lowers
the probes' threshold to 20 ms, and the factor of four against the median node still decides. That also renews the mark while the node gets no records.

Both nodes were then marked in two of two runs, and no node in the runs with saturated disks. Writing 1.5 GiB ran at 0.25 and 0.24 GB/s, the seconds before the marks included, against 0.41 without the limits.
The rate after the marks was not measured again.

## Reads

Hot and random reads still miss their targets. A profile of each has no function above 4%. A random read costs the nodes 0.32 ms against 0.15, and the host 0.27 against 0.16, so each of the three further requests costs about 95 µs.
Hot reads cost 1.24 s/GB against 0.97 on the nodes, and 2.20 against 1.64 on the hosts. Only fewer requests would help.

| Idea, not built | Estimate |
|---|---|
| One request for each node instead of each shard and member | The only one that helps cold sequential reads too. It changes the fetcher's rounds, which are kept for each shard. |
| Ask exactly K members of a shard, and decode | A sixth fewer requests, for a decoding of most chunks |
| One member caches a hot chunk whole | It gains only from about the fourth reader on, and gives up the spread over K nodes. |
| Read one fragment for a small read | The host could not verify the hash. |
