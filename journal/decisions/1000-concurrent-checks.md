# The checks run as concurrent stages

`.ci/run` took 46 minutes on 32 cores. It ran nine make targets in turn, and most of them left most cores idle.

## What each stage costs

Measured on release 0.3.0, one run each, on a 32-core machine whose load average was 30 to 100 from other work.
The CPU times are therefore more reliable than the durations.

| Stage | Measurement |
|---|---|
| Optimized build, with tests and benchmarks | 30 CPU-minutes |
| The previous release's program | 15 CPU-minutes |
| ASan build; its unit tests | 36 and 39 CPU-minutes |
| clang-tidy | 12 CPU-seconds a file on 23 files, so about 110 CPU-minutes for all (extrapolated) |
| System tests | 1,229 cases take 88 minutes in sum. The longest takes 88 s, and the 11 `large` ones, which exclude each other, 3.2 minutes. |
| Kernel tests | Two emulated machines take 9 minutes, and keep 2.6 of their 8 processors busy on average. |
| Mutations | 28 CPU-minutes, mostly for compiling. The longest search ends at seed 155. |
| Unit tests; models | 5 and 2 CPU-minutes |

## Decisions

**Two cores for each system test, not four.** As a harsher trial, six workers ran the 1,218 cases that are not `large` on four cores, beside
the other load. Eight cases failed, all because that copy lacked the benchmark programs or the CMake files. None failed for its timing.

**The system tests run alone.** The first plan put them on half of the cores, beside the builds. But a mount polls, and relays its replies, only while
`/proc/loadavg` shows few runnable threads on the whole machine. Disjoint cores would have switched that code off in every system test, with no failure to show it.

**Cores are reserved by a stage, not by a lane.** Fixed lanes need durations that differ between cold and warm caches. Instead, a stage
that depends on timing takes cores away from the CPU-bound stages, whose processes the runner moves, and returns them when it ends.

**Four emulated machines on 20 cores**, instead of two on the whole machine. Each keeps its 8 processors and 2 workers.

| Also considered | Result |
|---|---|
| CPU-bound work at idle priority on the reserved cores | Not used: load has failed timing tests before ([430](../bugs/430-two-races-in-ci.md), [471](../bugs/471-link-count-test-under-emulation.md)). |
| Keep the mutated files out of the unity batches | Not done. It would save under a minute, and change the inlining of the released program. |
| Try each mutation's last detecting seed first | Not done. Most are detected within 15 seeds, and any change of the code reshuffles the seeds. A long search now runs on up to eight cores. |
| pytest-xdist's default scheduler | It hands out runs of consecutive tests, so one worker would get all the longest. `--dist=loadgroup` hands out one at a time, and gives all `large` tests to one worker. |

From these figures, the schedule takes about 28 minutes with empty caches, and 22 with full ones. Both are computed, not measured.

## The first whole run

It took 23.6 minutes on 32 cores. The optimized build and the previous release were cached, as were 543 of clang-tidy's 604 results and a part of the sanitizer builds.
A run from empty caches is not measured. Three stages failed: a false report of TSan, a test that did not allow for the waiting `close`
of [1043](../bugs/1043-each-close-sends-flush.md) on Linux 6.1, and a test whose setup had too little time on a disk that 16 workers share ([1207](../bugs/1207-locks-that-end-after-a-second-and-a-half.md)).
