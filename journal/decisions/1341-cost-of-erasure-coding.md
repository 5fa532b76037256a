# What 4+2 costs against three replicas

All figures are from four cores of a machine at a load of 70 to 160, with nodes, mounts and the benchmark on those cores. So rates follow CPU time, and no disk
was the limit. `bench/erasure_coding.py --mebibytes 768` ran each profile three times, alternately, on 12 nodes with 24 chunk shards, on tmpfs.

| | 3 replicas | 4+2 | Ratio of each pair | Target |
|---|---|---|---|---|
| Container bytes for each new byte | 3.03 | 1.53 | 0.505 | 0.53 |
| Node s/GB, new data | 5.5, 6.1, 5.7 | 6.7, 6.8, 6.6 | 1.21, 1.11, 1.15 | 1.0 |
| Cold reads, GB/s | 1.03, 1.03, 1.07 | 0.75, 0.80, 0.82 | 0.73, 0.77, 0.76 | 0.75 |
| Hot reads, GB/s | 1.35, 1.23, 1.27 | 0.96, 1.00, 0.97 | 0.71, 0.82, 0.77 | 1.0 |
| Reads without two nodes, GB/s | 0.70, 0.65, 0.75 | 0.58, 0.57, 0.61 | 0.83, 0.89, 0.81; 0.56 of healthy replicas | 0.6 |
| Random 4 KiB reads a second | 10,600, 10,800, 9,800 | 5,600, 5,900, 6,000 | 0.52, 0.55, 0.62 | |
| Header files copied a second | 1,320, 1,420, 1,470 | 1,270, 1,130, 1,310 | 0.97, 0.80, 0.89 | 0.9 |

Two pairs of `bench/node_cost.py --rows 96-shards`, on 24 nodes, gave 1.00 and 1.13 for the nodes' CPU time on new data, 0.75 and 0.59 for cold reads, and 1.13 and 0.76 for the
rate of duplicates. The machine's load changed more between those runs than the profiles differ.

## An uncached index

One pair, on a real disk, with 2.5 GiB in 16 KiB chunks, because the tables of fewer chunks stay in memory. That is the hardest case: a fragment has 4 KiB. A thread on the same
cores dropped the index's runs from the page cache every millisecond. The newest rows were still in the memtables.

| | 3 replicas | 4+2 | Ratio |
|---|---|---|---|
| Cold reads, cached index: GB/s; node s/GB | 0.80; 2.1 | 0.40; 4.9 | 0.50 |
| Cold reads, uncached index | 0.48; 2.9 | 0.20; 7.4 | 0.40 |
| Random reads a second, cached index | 7,700 | 3,300 | 0.43 |
| Random reads a second, uncached index | 6,100 | 3,100 | 0.50 |

The eviction adds 0.9 s/GB to replicas and 2.5 to fragments. So the nodes of a coded pool should cache their index.

## Where the time goes

**Reads.** A GB took 43,800 requests against 9,100, since each shard of a readahead batch asks up to six members. The profile of the nodes was flat. The host also joins the
fragments, which is one more copy of 0.26 s/GB. One change removed two layers of tasks from each node read, and gave the host one hedge timer for each shard instead of each request.
Its parts were not measured separately. Cold reads went from 2.8 to 2.0 s/GB on the nodes, from 2.4 to 1.9 on the hosts, and from 0.66 of replicas to 0.76; replicas went from 1.6 to 1.4 on the nodes.

Hot reads miss for the same reason. Keeping hot chunks as copies, as the design suggests, would not remove the requests: a host does not know a chunk's layout, and asks four members
in any case. It needs a hint in the extent or in the host's cache. Not built.

**Writes.** The kernel's share falls by 0.55 s/GB with the bytes. Parity and the checksums of fragments add 0.4, and copies 0.2. The rest is messages: a GB took 34,000 Raft messages and `PutRecords` against 12,700,
and six members log and apply each entry at once instead of three. Two of them could get only committed entries, like extra voters. That was not tried: it would save an estimated 6%, and a stalled
follower would then delay a commit by 2 s instead of 300 ms.

## Slow nodes

With two of 12 links limited to 25 MiB/s, a pool that committed 0.94 and 1.18 GB/s reached 0.98 and 1.01 once both nodes were marked as slow, with three copies of the affected chunks. But in a third
run only one node was marked within 8 s, and the rate stayed at 0.43 of 0.81; a fourth ended at 0.21 of 0.91. The detector needs a queue on the slow link, and excluding a late member for 5 s probably drains that queue.

Excluding a member that takes four times as long as the others in three batches in a row made it worse: the marks came after 8 s or not at all, and the rates were 0.47 to 0.69 of 0.71 and 0.81.
The unmarked nodes kept their leaderships, and so their share of the uploads. The change was dropped. The likely fix is that leaders report their late members to the detector.

## A wrong guess

Conversion first waited until no member was marked as slow. The mark outlasts its cause by 30 s or more, so `gc --wait` failed in 13 of about 570 simulator seeds. Like repair, it now
uses a marked node when it is urgent.
