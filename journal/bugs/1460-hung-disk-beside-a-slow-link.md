# A leader stayed on a hung disk beside a slow link

Since [1320](../decisions/1320-deferred-messages.md), a leader whose disk is 2 s behind transfers leadership only if that lag is four times the commit latency.
A follower with a slow link prolongs commits too, so the leader took it for a slow disk. `ASlowNodeStoresChunksWhenAnotherNodeFails` then failed
on some commits: the hosts took the delay for an outage, and filled their journals.

The lag now has to be four times the commit latency or the disk's own previous sync latency, whichever is less. No link affects the latter.

The table has 12 simulator seeds for each rule. The last column is another scenario, in which every disk needs 1 to 3 s for a sync.

| Rule | Time until the node leads nothing | Seeds that fail the test | Seeds with elections in 60 s of slow disks |
|---|---|---|---|
| Before 1320, at f91fa960 | 7 to 9 s | 0 | Not measured |
| Commit latency only | 15 to 18 s | 1 | 4 |
| No comparison | 9 to 11 s | 0 | 9 |
| No comparison if a follower is marked slow | 10 to 18 s | 1 | Not measured |
| No comparison beyond a lag of 6 s | 13 to 14 s | 0 | Not measured |
| Commit latency or previous sync (chosen) | 9 to 11 s | 0 | 4 |

The remaining 2 s have another cause, which is not known. Neither is the cause of the elections that remain when all disks are slow.
