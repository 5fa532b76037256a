# GC pauses for 1 s while a node is nearly full

**Problem.** GC paused for 60 s between epochs, and deleting a chunk takes two. A pool at 90% whose files were replaced at a steady rate
returned `ENOSPC`, although its live data did not grow.

**Decision.** The control leader already polls every node. While one has under 10% free, the pause is a sixtieth of `gc_interval`, and at least 1 s.
It scales with `gc_interval`, so that an operator who has set a long interval still gets few epochs. It is also at least as long as the previous epoch, which
limits GC to half of the time in a large pool. An epoch without work is skipped as before.

**Rejected.**

- Doubling the pause while epochs delete nothing. A pool that has only grown would then wait up to 60 s when its first deletion arrives.
- Sending `ReapOrphansRequest` before each epoch. That request waits less for silent hosts, which may have the files open, and the periodic pass runs every 5 s in a small pool.

**Limit.** The leader does not predict the fill rate, so a workload that writes 10% of a node in about 10 s can still get `ENOSPC`.

**Test.** `test_churn_at_ninety_percent_gets_no_enospc` replaces 40 MiB at about 1.2 MiB/s in a pool of 256 MiB. Release 0.3.0 fails it with `ENOSPC`.
