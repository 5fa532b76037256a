# Two blocked tasks on Linux 6.1 were not reproduced (open)

[945](945-slow-probe-of-the-readable-size.md) records one failure of `test_write_that_is_killed_before_its_request_leaves_no_bytes_in_a_mapping`, with a `fuse-access` thread and a Python process blocked for 120 s.

| Attempt, on emulated Linux 6.1 beside other load | Result |
|---|---|
| The unchanged test, on 0.3.0 | 60 of 60 passed. |
| Its steps with random pauses of up to 1.1 s, on 0.3.0 and on a build without hidden callers | 96 rounds each gave the right bytes. The kernel, with a limit of 40 s, reported no blocked task. |

In each of those 192 rounds, the killed writer slept uninterruptibly while the mount was stopped. So a mount that stays stopped explains the blocked Python process. It does not explain the other thread:
no thread of the mount was in that state in any round.

**An unconfirmed guess.** The test reads its mapping while the mount is stopped, so it would block itself if that page had been dropped. The page was resident just before the stop in all rounds.

A deadlock is therefore still not ruled out. The emulated machine now prints the stacks of blocked tasks.

The failures of `OverloadedPoolTest` under shifted schedules are the chance marks of [961](961-chance-marks-among-stalls.md). They were not run again. The test asserts only that no node is marked as slow, and a mark changes no data.
