# Writers do not wait while a full pool frees space (tried and removed)

Continues [1120](1120-gc-pause-under-space-pressure.md).

**Problem.** A deleted file becomes free space after about 10 s, and compaction has a rate limit. `bench/capacity.py --rows churn --node-mebibytes 1000 --churn-seconds 40` replaces random files in a pool
that is 90% full, with 95 MiB free. The machine was busy.

| Rate | Refusals before | After |
|---|---|---|
| 6 MiB/s | 0 in 50 s | Not run |
| 20 MiB/s | 154 and 182 | 0, with 571 MiB replaced; also 0 with a limit of 20 s |

**Attempt, in commit 7e0f554f.** A node's space report says whether it is compacting, or has deleted a chunk in the last 10 s. If that holds for all full nodes of a shard, the reply to an Offer says so, and the host delays new writes for up to 8 s.
Journaled data still commits into the reserve, so visibility does not suffer. A pool that is full of live data refuses after one round trip.

| Rejected | Reason |
|---|---|
| Delaying uploads | Confirmed writes would miss their 10 s. |
| Waiting up to 20 s, the first attempt | A waiting write can block reads of its file and directory. In `test_promises_hold_in_a_full_pool`, whose workload keeps deleting a little, three reads stalled for 18 to 19 s. |
| Always waiting before `ENOSPC` | Every full pool would stall its writers first. |

**Why it was removed.** `test_promises_hold_in_a_full_pool` failed with the limit of 8 s too: one `tar` took 42 s and then got `ENOSPC`. A rule that a host waits again only 30 s after its last refusal did not end that,
and two further seeds gave other hosts `EBUSY` with a `write_wait` of 1 or 2 s, probably because a waiting write keeps its file's ownership. Another attempt must wait before it takes any lock or ownership.
