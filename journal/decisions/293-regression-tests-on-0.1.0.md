# Running the regression tests on 0.1.0

## Problem

Each known fault of 0.1.0 needs a test that fails there, for that fault's reason. Some tests had been seen failing only with
their fix reverted, and one not at all.

## Method

System tests ran on the released program, on Linux 7 and, where the fault needs it, on 6.1. Unit tests and two simulator
workloads were compiled against ba40a84, which is 0.1.0 with its files moved. Lines that name a later interface were removed from
the tests, and the limit of a group's log became an option. Reverting each fix was the alternative, but later changes depend
on most of them.

## Findings

| Fault | Observation on 0.1.0 | Change |
|---|---|---|
| Nodes without their first disks delete containers | The test failed only for an absent warning. Without that wait it passed, even with 15 s for compaction. | It now runs `gc --wait`, after which 0.1.0 has deleted the containers. |
| An unknown command aborts a node | The only tests used a counter service, which itself returned the new result type. | `UnknownCommandTest` commits one on each kind of shard. All three abort 0.1.0. |
| Zeros during truncations | A truncation through the reader's own descriptor gives them. | A test with a page in a pipe shows that without a race. |
| A chunk leader without the bytes stalls a clone | Its test fails. | None |
| A stale own write; a `close` behind a waiting write | Their tests fail on Linux 6.1. The first passes on Linux 7. | None |

## Not reproduced

- The one failure of `test_reads_during_truncations_and_rewrites_see_no_zeros`, whose readers have their own descriptors. We
  guessed at a starved thread or an expired 100 ms wait. But 16,749 rounds gave no zeros: with readers or the writer in
  `SCHED_IDLE`, also behind a process that spun for 250 ms; with the mount stopped for 120 ms at a time; and with pages held in pipes.
- The deadlock in `/proc/TID/syscall`. Its test shows only that 0.1.0 opens that file.
- The abort after a late join of a stream's tail. Its test shows the cause: the flush does not cover the join.
- Linux 5.10 was not booted. The test of the kernel's features fails when the check is disabled.
