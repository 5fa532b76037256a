# 1661: Late followers

## Problem

With five voters an upload waits for all three holders, unless one has a slow mark. A mark needs seconds of evidence and a factor of four, and lasts 30 s. On shared
hypervisors a node is half as fast for a few seconds, and then another one is. Every leader that has it as a follower then fills its window with uploads that wait for it.

## Options

| Option | Verdict |
|---|---|
| A fraction of a mark in the shard map | Rejected on paper: each change is a new map version, which restarts replica moves and confirmations of copies. |
| Each group sends to an extra voter once its own entry is late | Rejected on paper: with 768 shards a group has a few entries a second, and the late node would still receive everything. |
| **Each leader node finds its late peers from the requests of all its groups** | Built (`RaftPeerDelays`). A peer is late only while it has an old request, so it needs no estimate of a rate and no timeout that ends the state. |

The followers are now ranked, and as few receive the bytes as a commit needs. So one extra voter replaces a marked or dead holder, where both did.
That leaves three copies on at least two racks, as at any commit before; the fourth had only arrived later.

## Gains and costs

On 24 machines the job took 15.7 and 16.6 s with this change, against 20.1 and 21.8 ([1660](1660-one-leader-sets-the-pace.md)). That compares commits. The bypassed
nodes still have to repair their chunks, and the extra voters then drop theirs; one `gc --wait` after such a run took 99 s. Under a lasting overload a slow node's repair queue grows, as under a mark.

**It costs equal nodes whose links are saturated**, because a queue forms there by chance, and the extra voter has no spare capacity either. Simulated, 12 nodes, as a fraction of their limit:

| Version | Equal nodes | Bytes sent for each new one |
|---|---|---|
| No bypass | 0.945 | 3.07 (with one slow node) |
| The recipient changes at once | 0.85 | 3.33 |
| Repairs of bypassed nodes nearly stopped | 0.86 against 0.84, so the repairs were a wrong guess | |
| A group changes it when it has no uncommitted bytes, or after 400 ms: **chosen** | 0.87 | 3.29 |
| After 1 s | 0.90, but a stalled node then holds uploads that long | 3.24 |

Each change of the recipient sends the uncommitted bytes a fourth time. With one node at 70%, moving leaderships alone reached 0.905 in this model, and 0.855 together with the bypass.
The measured machines ranked them the other way round, so both stay. `UnequalNodesTest`, with 6 nodes, loses 5% on equal nodes and gains 24% with a slower one.
A queue of 250 ms needs slow links: at the 3 GB/s of a target node, the minimum windows of 16 leaders drain in 60 ms (calculated).
