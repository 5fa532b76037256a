# A nearly full pool reclaims space sooner

Continues [1402](1402-writers-wait-for-reclaimed-space.md), in which writers waited for the space, and which was removed.

**Problem.** With 95 MiB free in a 90% full pool, replacing files at 20 MiB/s gave `ENOSPC`, although the live data did not grow. The free space lasts under 5 s. A deleted file passed four
independent timers: the reaper (5 s), two GC epochs (1 s before each) and the compactor (1 s).

**Decision.** While a node has under 10% free, the control leader starts the reaper's periodic pass directly before each epoch, and pauses only 100 ms after an epoch that had work.
The node looks for due containers every 200 ms. No writer waits, and no rule about silent hosts changes: [1120](1120-gc-pause-under-space-pressure.md) had rejected
the request because the requested pass waits less for them, and the new flag selects the periodic pass. Each pass calls every host, so a leader skips it if its last was within 60 ms for each host.
A full pool without deletions still checks for work only once a second.

`bench/capacity.py --rows churn --node-mebibytes 1000 --churn-rate 20 --churn-seconds 20`, on four cores of a busy machine:

| | Refusals | MiB replaced, of 400 |
|---|---|---|
| Before | 83 | 354 |
| After | 0 | 400 |

The three changes were measured only together.

**Limit.** At 90% live, freeing a byte rewrites nine, so the default `compaction_rate` of 512 MiB/s bounds scattered churn to about 57 MiB/s on each node (calculated).
