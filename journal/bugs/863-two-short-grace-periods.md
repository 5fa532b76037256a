# Two grace periods for open, unlinked files were short

**Found by** an independent tester (a model). Hosts that were paused for 16 and 24 s got `ESTALE`.

| Case | Cause | Fix |
|---|---|---|
| A second outage began before a pass had noticed the end of the first. [712](712-second-silence-of-a-host.md) missed this. | The pass saw the host as connected, and its own query then closed the connection. | It updates the silences again after the queries. |
| `gc --wait` followed a restart of the nodes. | A request waited only for a connection that this process had seen time out. | It skips the wait only for one that it has seen close. |

**Cost.** After a node's restart, the first `gc --wait` can wait a minute for a dead host, instead of 20 s.

**Tests.** `SecondSilenceHasItsOwnMinuteWithoutAPassInBetween` and `RequestedPassOfARestartedNodeWaitsForAPausedHost` of `ReaperTest`. The first passed without the fix until it tried each phase of the passes.
