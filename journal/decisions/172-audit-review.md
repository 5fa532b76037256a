# A second review of the audit

## Problem

The audit of [170](170-independent-history-audit.md) passed 95 minutes of faults on code with two known wrong
results: zeros in a read that overlaps a truncation, and `RWF_APPEND` overwriting another host's bytes. It had
also gained allowances after failures, and it left out eviction, journal damage and a full pool. Another model,
which read the documents and the tests but no product source, went through each allowance.

## Allowances

| Allowance | Verdict | Now |
|---|---|---|
| A page of zeros is always valid | Not justified | Removed |
| A page of any earlier version is valid | Not justified; not listed before. Images are truncated and punched, so nearly every page was zero once, and removing the first allowance alone would have changed nothing. | A page must belong to a version that the read may still see, and the read may not end before the shortest of them. |
| A link count of 0, for any host, until a promise covers the removal | Too wide: it accepted a name without a link for as long as the remover was down | Only on the remover's host, during its call |
| `EBUSY` from any change at any time | Too wide | Only after a wait of 0.5 s, or within 10 s of another machine's fault |
| `ESTALE` from any call of a cut-off host | Too wide | Only from reads of files that others remove |
| One cut link suspends the time limits of its host | No longer justified, because nodes relay | Removed |
| The first page of an interrupted write | Documented | Kept |
| `EIO` during a crash of the caller's mount | Documented | Kept |
| The writer's host need not see a change before its call returns | Nothing is promised then | Kept |
| A second `open` before `mmap` | `ENODEV` is documented. It relaxes no check. | Kept |

## Making the known faults visible

A planted violation shows that the checker works, but not that the workload provokes the fault. So both were
first reproduced on the unfixed build.

`RWF_APPEND` needed only the flag: the first run had thousands of violations. The zeros took four designs, each
run for 16 s on three hosts:

| Reader of a file that another host truncates and rewrites | Opens | With zeros |
|---|---|---|
| 96 KiB, one process for each host | 361 | 0 |
| 384 KiB | 321 | 0 |
| Also drops its cached pages; the truncation is a call of its own | 424 | 0 |
| The same, two processes for each host | 989 | 28 |

## Journals that cannot be replayed

| Option | Verdict |
|---|---|
| A workload and a checker of their own | Not built. Directed tests already do that, and it would say nothing about locks, trees or counts after an eviction. |
| Exempt everything that the host touched | Not built. It cannot fail. |
| Drain the host just before the fault. Its later confirmed calls count as unconfirmed in the usual checks, and a second check must find their data in the pool or in `lost+found`. | Chosen. Earlier writes keep every promise, and an evicted write that is replayed over its successor is an ordinary stale read. |

Random bit flips mostly miss the live part of a journal. Asking `journal inspect` whether a flip had hit would
trust the code under test, so the audit walks the entries by the format's page and picks a synced one.

Wrong guesses: an exported image was expected under its first name, but it can appear under any hard link. And an
old journal id was expected in `host list` even if it holds nothing.

## New workloads

Each is a register or a content check of the existing checker: a hot directory (a successful `rmdir` reads all of
its names as absent), real `tar`, `find` and `rm -rf`, streams larger than the journal, followed logs, concurrent
directory moves, `O_DIRECT`, lock downgrades and locks that end by `close`. The busiest ones run for one second
in four, on all hosts at once. That keeps the load low enough for two cores, and it makes directories and files
change between idle and contended, which a steady load never does.
