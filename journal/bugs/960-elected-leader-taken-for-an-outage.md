# A host took an elected leader's first commit for an outage

**Found by** the developers (models), as the remainder of [870](870-repair-took-a-needed-slow-link.md). With a hung disk beside a slow node, a host admitted 130 MiB at once, and its writer then waited for 40 s or more.

**Cause.** The new leader's first entry queued behind several MB on the slow link. Until it committed, the leader answered as if the shard had none.
So the host sent its whole upload to each replica in turn, also over the slow link, which delayed that entry further. After 5 s it declared the shard unavailable, which ends flow control.

**Fix.** An elected leader names itself in its refusal. The host then stays with that node, and waits up to 20 s for it before it declares an outage.

| Shifted schedules | Runs | A host filled its journal | The writers missed their rate |
|---|---|---|---|
| Before | 24 | 13 | 9 |
| After | 300 | 0 | 0 |

**Cost.** If a leader is elected but cannot commit, writers wait for up to 20 s instead of 5 s before they use the journal. The host still repeats its upload to that leader.
The commits in flight still take [over 10 s](373-two-delays-that-remain.md).

**Tests.** `ASlowNodeStoresChunksWhenAnotherNodeFails` has its original check of the writers' rate again, with no exemption. It also requires the rate of stored bytes, and that no journal fills. `ShardMonitorTest` has the timeouts.

**Measured by an independent tester (a model).** With one node down and 50 to 200 KiB/s to a needed voter, writers stall for at least 20 s
in 15 of 15 runs. Before, 5 of 15 runs stalled for only 4 to 7 s, and the others for about 29 s.
