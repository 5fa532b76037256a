# The limit on a backlog of duplicates lapsed every 3 s

**Found by** `MixedWritersTest`, whose longest lag became 10.5 s against the promised 10, after unrelated changes had shifted its timing.

**How it showed.** Each host's backlog, printed once a second, had two hosts with 14 and 17 MiB, where [1662](../decisions/1662-backlog-of-duplicates.md) allows 7.

**Cause.** A host keeps the lowest fair rate that nodes have reported for 3 s. Replies with a higher rate did not prolong it. So the rate expired in a pool that was still saturated, and until the next reply
the throttle admitted as much as the recent duplicates allowed. Hosts that changed to new data in that gap kept the backlog.

**Fix.** Every reply with a rate prolongs the limit. A higher rate replaces the lowest one only after 3 s.

| Longest lag in six to eight variants of the test's start time, s | |
|---|---|
| Before | 7.3 to 10.5 |
| Overdue data gets 15 sixteenths of the credits | 7.2 to 9.2 |
| The same, and data is overdue after 1 s | 6.9 to 10.5 |
| A minimum of 3 MiB instead of 4, which costs rate | 7.1 to 7.9 |
| **The fix**, with backlogs of at most 8 MiB | 7.3 to 9.2 |

The first three options treated the order of the queue, or its size, before the backlogs had been printed. The lag stays near the limit, because the test's pool needs 8 s for the smallest backlogs of its 28 hosts.

**Test.** `MixedWritersTest` now also bounds each host's backlog.
