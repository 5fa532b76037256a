# Holding the lag under overload

## Problem

With 320 saturating writers and a few slow nodes the visibility lag reached 11.5 s, against a promise of 10
([163](163-storm-bystanders.md)). The limit of a host's backlog was 4 MiB plus 1.5 s of uploads.

## Reproduction

The simulator got a receive rate for each node. A scenario keeps the bandwidth per host of the real case, with
fewer hosts: 32 hosts on 86 MB/s stand for 320 on 0.86 GB/s. Four separate causes appeared:

1. An upload to a fast node raised the limit, although no record could commit without the slow one.
2. 1,000 hosts that start together accept 4 GiB before any of them learns anything.
3. A backlog of 1.5 s takes 15 s once the hive is ten times slower.
4. A host that had the hive to itself holds 100 MiB, and then gets 1/64 of the rate from the fair queue.

## Options

| Option | Verdict |
|---|---|
| Count uploads only when they commit | Not enough, on paper: a late burst of commits raises the limit by its whole size, so the backlog grows each round however long the round takes. |
| Weight each commit by 250 ms over its lag, at most 3, and decay the sum over 1 s | Built. By Little's law a saturating writer settles at 0.5 s. A prompt commit triples, so the start is quicker than before. |
| A base of 2 MiB, which shrinks while the lag is over 1.5 s | Built. One write is always admitted, so the real floor is 1 MiB per host. |
| A base that depends on the number of connected hosts | Rejected: it would also slow a large, fast hive, and needs a guess of a node's rate. |
| Serve the nodes' queues strictly by age | Rejected: a small write would wait behind all bulk writers. |
| Data older than 2 s gets three quarters of the credits | Built. Replays are exempt, because in a storm all of their data is old. |

## Results in the simulator

Longest lag in seconds; the runs are deterministic. The old figures omit up to 0.9 s before a record is journaled,
which `backlog_age_ms` now includes.

| Scenario | Old, FIFO link | New limit alone | And overdue first | Old, shared link | Both, shared link |
|---|---|---|---|---|---|
| 32 hosts, 24 nodes, 3 of them 4.6x slower | 26.2 | 3.0 | 3.4 | 8.3 | 2.2 |
| 64 hosts at once, 0.86 MB/s each | 16.0 | 4.7 | 4.1 | 19.4 | 5.5 |
| 4 hosts; all nodes become 10x slower | 13.3 | 3.7 | 4.6 | 12.2 | 3.9 |
| 63 hosts join one that is writing | 12.6 | 7.9 | 3.4 | 11.7 | 4.0 |

"New limit alone" still has the old measure. With the shared link, the first scenario's throughput fell from 86 to
81 MB/s, and that of the second and fourth by 2 to 3%.

The first link model was a FIFO of whole messages. That was a mistake: at 2 MB/s a connection received nothing for
seconds, and one test never ended. Connections now share a link packet by packet, as TCP does. The three tests in
`visibility_lag_test.cc` measure 9.1 to 13.0 s with the old code, and require 7.

## Results on separate machines

24 nodes with 4 vCPUs, whose steal time differed by 48x; 16 host machines; one run each.

| Writers of new data, all at once | GB/s | Longest lag, s |
|---|---|---|
| 320, before, on other machines | 0.86 | 11.5 |
| 48 | 0.82 | 2.3 |
| 320 | 0.82 | 3.1 |
| 1,008 | 0.93 | 5.7 |

## Costs and remaining limits

- An idle host's third MiB waits for its first commit, where the fifth did. In a failover, a steady writer blocks
  after about 1 s. The slowest 4 KiB fsync beside a peak load took 100 to 260 ms afterwards and 31 to 41 before, with
  an unchanged p99; that this limit is the cause was not verified.
- The hive must store 2 MiB per simultaneously starting host within 10 s: 0.21 GB/s for 1,000 hosts.
- A saturated hive that becomes over 20 times slower at once exceeds 10 s.
- A host that writes duplicates at full speed has up to 77 MiB in its pipeline. If all such hosts change to new
  data in the same instant, the hive must store that much for each. A smaller pipeline would slow duplicates.
