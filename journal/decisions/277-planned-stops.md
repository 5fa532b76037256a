# Planned stops

A reboot outlasts `dead_node_timeout`. The pool then copied the node's chunks to the others, and back again after its return.

| Question | Option | Outcome |
|---|---|---|
| Who waits | A longer `dead_node_timeout` | Rejected: it delays the repair after every real failure. |
| | SIGTERM sets a mark in the map | Chosen. Without a quorum the node gives up after 2 s, and counts as failed. |
| The time | A wall-clock deadline | Rejected: the next leader may have just booted with a wrong clock. |
| | A timer in the leader | Rejected: each change of leader would add 15 minutes. |
| | The remaining seconds in the map | Chosen. Steps of 30 s cost 30 map versions for a full stop. |
| The mark's end | A process id in each report | Unnecessary: the node stops answering before it announces, so the answer to any later poll proves a restart. |
| A second fault | Replace only the failed voter | My first plan. But the substitute's recovery awaits all voters, the stopped one too, so it would count in no quorum. |
| | Never wait with a bare majority or one copy | Rejected: three voters or two replicas would always copy the node, although its disk still has every chunk. |
| | Wait only if the stop is the shard's one fault | Chosen. A recovery that awaits a voter is a fault; without that condition, the test of `node remove` of another node fails. |

## Measurements

12 local nodes in 3 racks, on tmpfs and a busy machine. One host wrote a small file every 0.1 s, and another read it.
A node holds a quarter of the chunks. Sizes are in MiB.

| Version | Stop | The node held | Written meanwhile | It repaired | The others repaired |
|---|---|---|---|---|---|
| Before, with three voters | 3 minutes | 191, 197, 194 | 197, 192, 199 | 250, 241, 246 | 200, 205, 203 |
| After | 3 minutes | 193, 200, 192 | 192, 194, 198 | 45, 48, 50 | 0, 0, 0 |
| After | 14 minutes 40 s | 62 | 244 | 62 | 0 |

Health was `ok` 1.2 to 1.9 s after the start. None of these stops needed a snapshot. A unit test forces one, and the node still
repairs exactly the new bytes, because its locations are not part of the replicated state. But the snapshot is the shard's
whole index. Leaders keep their logs only in memory, so a long stop of a busy, large pool will need one. That is not measured.

Each use of the mark by itself, in simulated time, when the machine is switched off after the exit:

| Without it in | Delay | With it |
|---|---|---|
| A host's cached route | 1,229 ms | Under 100 ms |
| The order of a read's replicas | 111 ms | Under 100 ms |
| The leader's choice of who gets chunk bytes | 893 ms | Under 100 ms |
| The choice of the next leader | 1,005 ms | Under 300 ms |

A file creation still took 1,104 ms, and I first suspected a wait for the stopped follower. It is the new metadata leader,
which waits for the leases of its predecessor.
