# Hosts that failed during a storm stalled the other replays

**Found by** an independent tester (a model) of hosts, in the unreleased schedule of [2360](../decisions/2360-replay-storm.md).

**Symptom.** 16 hosts replayed 6 MiB each, and 13 of them froze. The other three needed up to 13.5 s in an idle pool. The tester measured 1.3 to 3.2 s before the schedule.

**Cause.** The credits have no timer: their clock advances with each request and each commit. The design assumed that the 512 KiB which replays always get would keep producing commits.
A failed host holds its grant until the claim expires after 1 s, and an expiry does not advance that clock. So the node granted 512 KiB a second, also past the deadline.

**Fix.** Each shard advances the schedule every 25 ms until the last deadline that it has seen, which is at most 10 s ahead. The schedule also delays nothing once no credit has returned for 200 ms.

| Longest healthy replay in each round, s; a busy machine | |
|---|---|
| Before | 3.5, 10.4, 13.5 |
| After | 2.6, 2.5, 4.4, 3.5, 4.3 |

**Cost.** A pool whose uploads complete less often than every 200 ms loses the schedule's protection of other hosts.

**Test.** `ReplayBystanderTest.HostsThatFailDuringAStormDoNotStallTheSchedule`: 6.6 simulated seconds, and 16.3 without the timer.
