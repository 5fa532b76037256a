# Five voters with three holders

## Problem

[Restarting without one node](260-enlarged-quorum.md) needs five voters in every group. Chunk bytes travel with Raft
entries, and each chunk must settle at `--replicas` copies.

## Options for chunk shards

| Option | Result |
|---|---|
| Keep three voters | Reads would continue, but nearly every file has a chunk in a shard of the absent node, so commits would wait. |
| Five voters that all receive the bytes, of which two drop them | Not built. It writes 5/3 of the bytes, and leaves containers 60% live, which compaction ignores. Rendezvous hashing would also change the holders of existing shards, and ignores racks. |
| **The first three of `nodes` hold; the others are treated like slow nodes** | Chosen. They receive committed entries, which have no bytes, unless the commit needs them. The map's format is unchanged, and growth moves no chunk. |

Three holders are exactly a majority of five. So an upload now waits for the slowest holder, and returns with three
copies. A silent holder is bypassed as soon as its heartbeats stop, and a stalled one after 2 s.

## Placement

- Balancing extra voters by all replicas of a node made an added 25th node cause 374 moves for a share of 208.
  Separate counts, and allowing two voters in a rack, gave 273. The rest were base voters that moved to the shard's own
  extra voter; other targets now win ties, which gives at most 229.
- Racks of 3+1+1 nodes keep three voters. Five would put a majority into one rack, so an upgrade would take away the
  pool's tolerance of a rack failure. Nearly full nodes had that effect too: with free space in one of three racks, both
  extra voters went there. Such a group now waits to grow.
- In a pool of five, a dead holder's only successors are extra voters. One takes over, and the group continues with
  four. A dead extra voter also leaves without a successor: four live voters tolerate as much as five with one dead,
  and their recoveries can end.
- Six voters, which would restart without a rack, are not offered. The core's random test covers them.

## Cost

Six nodes and the hosts shared four cores of a busy machine, on tmpfs. The same program ran with three and with five
voters, alternately, three times.

| Workload | Three voters | Five voters | Median ratio of the pairs |
|---|---|---|---|
| Hot directory of 16 hosts, node µs per file | 2,046, 1,753, 2,605 | 3,568, 2,727, 3,754 | 1.56 |
| The same, busiest node | 837, 713, 1,071 | 1,171, 889, 1,258 | 1.25 |
| The same, files per second | 1,134, 1,346, 889 | 739, 940, 685 | 0.70 |
| 20,000 files of 4 KiB from one host, node µs per file | 261, 240, 340 | 365, 454, 464 | 1.40 |
| 512 MiB of new data, node seconds per GB | 7.7, 6.4, 8.8 | 7.8, 7.2, 8.4 | 1.01 |

The container bytes differed by under 0.1%. The hot directory's rate fell because the cores were the limit; it was not
measured on separate machines.
