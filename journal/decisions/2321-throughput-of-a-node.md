# 2321: The throughput of a node

## Problem

Probes had fixed thresholds ([2320](../bugs/2320-slow-links-stayed-unmarked.md)). A relative latency is no better: in a closed loop the whole queue forms at the slowest node, however little slower it is
([163](163-storm-bystanders.md)). The rates that leaders see do not differ either, because that node holds all others to its own rate.

## Options

| Option | Verdict |
|---|---|
| Each leader divides a follower's bytes by the time with an open request | Rejected on paper: many leaders share the follower, and one stream shows only a fraction of a healthy node's rate. |
| Mark the node with the queue, and see whether the pool gains | Rejected on paper: equal nodes would collect marks. |
| The busy time of each link and disk | Rejected on paper: a slow sender makes its receivers look busy, and a fast disk always has a write open. |
| **A node's chunk rate plus the rate that three probes get on top** | Built. A queue lowers the second term, but only while the first is high. |

The growing probes, their streaks, the strong suspects and the thresholds for coded pools and for renewals are gone. The rules for stalls and lasting delays stay, because existing fault tests need them. The code is not shorter.

## What failed on the way

These figures are simulated, with `SlowThroughputTable`, unless they name machines.

- **One reference node.** Equal disks showed ratios up to 1.9, and links at half rate down to 0.7. With the mean of three random nodes and the mean chunk rate of all, equal nodes show about 1.0 and those at half rate 1.4 to 1.9.
- **Counting the chunks that only the peers store.** A node at 70% was marked although the bypass of late followers had already relieved it, and the pool fell from over 0.72 to 0.64 of its limit. Only the peers' spare throughput now counts for that rule.
- **Remembering the peers' probe rate from before the mark.** Saturated probers limit every probe, so a recovered node would have stayed marked for as long as the load.
- **A chunk rate from the start of the round,** or from the last reply that arrived, hid a link at a fiftieth for up to 18 s.
- **Ignoring the latency of a busy node** missed syncs of 1 s, which lower no throughput. A probe of 600 ms counts again.
- **Unequal numbers of probers.** Of three nodes, the marked one had two probers and each peer one, so the mark of a link at a fifth lapsed under load. Equally many probes now count.
- **Early marks while all nodes stall** failed 5 of 48 seeds of `OverloadedPoolTest`; now none.
- **Counting reads as load, and probes of 16 KiB under a light load.** On 24 shared virtual machines the first version marked 4 nodes while hosts only read, and 5 under a light load with imitated steal time.
  Doubling all ratios in such a pool then left two links at an eighth unmarked, so only those of nodes for which no upload waits double. The simulator shows neither of those false marks, so only such machines can confirm the correction.

## Results

`bench/slow_throughput.py --seconds 15` on an idle machine with 32 cores, three alternating runs. "After" is the first version, and includes the bound on a node's debt of copies.
Rates are MiB/s from 5 to 15 s after the fault. The share is that rate over the healthy rate of the healthy nodes; the target is 0.85.

| Case | Before: rate; share | Marks | After: rate; share | Marks |
|---|---|---|---|---|
| 6 nodes on 8 cores, two links of 119 MiB/s | 233, 215, 215; 0.51 and 0.53 (the first run was cold) | 0 | 485, 482, 506; 1.10 to 1.13 | 2 |
| 12 links of 120 MiB/s, two at half | 238, 234, 251; 0.60 to 0.79 | 2 or 3 | 256, 274, 278; 0.65 to 0.71 | 2 |
| 12 disks of 120 MiB/s, one at half | 220, 263, 279; 0.52 to 0.67 | 2 or 3 | 281, 298, 274; 0.67 to 0.74 | 1 |
| 12 disks of 60 MiB/s, two at a quarter | 68, 84, 85; 0.36 to 0.48 | 5 or 6 | 128, 118, 126; 0.64 to 0.70 | 2 |
| 12 equal disks of 60 MiB/s | 172, 126, 132 | 0, 3, 5 | 156, 180, 153 | 0 |

The share exceeds 1 where the cores are the limit. The last row shows that the benchmark's own deletions lower a disk's rate to about 0.8 with no fault.

## What stands in the way

- **A marked node's load is spread unevenly, and its copies are sent once more.** With two chunk shards for each node, one more leadership is half as much again. Simulated replicated pools keep 0.65 to 0.9 after the marks,
  against 0.85 to 0.9 for equal nodes. With two of six links at half rate a mark gains nothing: 55 MiB/s of 120 for two minutes, with processes.
- **With 4+2 a mark means whole copies,** so simulated pools keep 0.25 to 0.45 until the member is replaced, as before.
- **Marks of moderately slow nodes lapse.** Saturated peers cannot probe an idle node at over about a quarter of their rate. In those two minutes each of the two links was marked three times; each mark lasts twice as long as the last. No run lasted 10 minutes.
- **A ratio of two is close to the noise.** Simulated marks took 2 to 12 s, and in some pools of six never came. Under steal time two of six links at a quarter can also stay unmarked for 15 s, where the old rule took 3 s.
- **Steal time costs rate without any mark.** If each node loses 10% to 50%, the pool keeps about 0.5 of the rate without steal where the mean allows 0.62, because every file needs the slowest node.
