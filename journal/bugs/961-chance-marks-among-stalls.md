# A node is marked by chance while all nodes stall (partly open)

**Found by** the developers (models), with shifted schedules of `OverloadedPoolTest`. It is the remainder of [891](891-slow-node-among-stalls.md).

**Cause.** A round of probes ends when the stalled nodes answer, so rounds follow the period of the stalls, and one node can be the slowest in many consecutive rounds. Two mistakes shortened the run that a mark needs:

- Only every second round counts a stall. Three or four slow rounds could thus show too few stalls of the other nodes.
- A stall could delay its own report beyond the round. The probe then seemed to exceed that stall, and counted twice.

**Fix.** The stalls of the 2 s before the slow rounds count too, and so does the node's report of the previous round.

| Variant | Schedules that marked a node, of 144 |
|---|---|
| Before 960, which shifts the schedules | 3 |
| Before this fix | 6 of the first 96 |
| After | 2, both among those six |
| Rejected: only a random delay before each round | 11 |
| Rejected: the fix and that delay, which would postpone real marks | 1 |
| Rejected: the fix, and larger probes to confirm a stalled node | 9 |

**Cost.** A node that becomes slow just after most nodes have stalled twice needs the longer run of rounds.

**What remains.** A node can be the slowest in eight rounds by chance. A higher limit would delay commits beside a node that is really slow. The mark lasts 30 s, during which new chunks have one copy fewer.

**Tests.** `ThreeLongRoundsMarkNoNodeWhileAllNodesKeepStalling`. `ARunOfSlowRoundsAmongStallsIsExpectedToMarkANode` shows the remainder. `OverloadedPoolTest` is unchanged.
