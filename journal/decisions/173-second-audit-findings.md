# What the stricter audit found

The audit of [172](172-audit-review.md) ran on fresh seeds while the product changed. No run lost a confirmed write,
other than by the known `RWF_APPEND` fault. Each finding below came from a new workload, a new fault or a removed
allowance, except the stale size, which needed ThreadSanitizer's slowness.

## In the product

| Finding | Conditions | Frequency | State |
|---|---|---|---|
| Removed files kept their chunks after `evict`, `forget` and `gc --wait` | An outdated or damaged journal. The reaper kept its old id as a holder for an hour. | Every run; never on an idle pool | Fixed |
| A page whose `msync` had failed stayed readable on its host, also after a new `open` | A full pool | 3 of about 10 runs | Fixed |
| `stat` returned the size from before another host's `truncate` | A remote shrink, then a local growth in flight | 1 | Fixed |
| Zeros in a read beside a truncation on the reader's own host | No fault | 1 of about 1,600 opens | Fixed, unless both use one descriptor |
| `ESTALE` for a directory that another host had moved | A slow rename on the reader's host | 3 of 8 long runs | A first fix left it in 2 of 64 runs; not seen after a second. A narrower case is a known gap. |
| `ESTALE` from the slower of two `rm -rf` of one tree | No fault | 2 | Fixed |
| `ELOOP` from a `rename` | Another host inverted the nesting of its directories meanwhile | 1 | Fixed |
| A mount never finished its export | A journaled rename between owned directories made a path loop | 2 of about 20 runs | Fixed |
| A mount became unkillable, with all its callers | It and its watchdog got SIGKILL together, while it used its own mount point | 2 of 3 hosts on separate machines | The unit no longer kills both; otherwise `umount -f` is needed. That run could not be completed. |

In both remaining `ESTALE` runs, the host's own move of a directory into its subtree had waited for seconds shortly
before. In the one that was examined further, the errors ended when two slow renames on that host did. Two directed
searches found no reproducer: 320 random sequences of moves, and 160 with a local move queued behind a slow rename.
The cause was then found in the source: the mount forgot a move if the kernel abandoned its first attempt.

Our guesses for the export's hang were both wrong: a clone whose chunks had been collected, and then something that only
an evicted mount that still runs does. Both runs did have these in common, by chance.

## In the audit

| Failure | Why the audit was wrong | Correction |
|---|---|---|
| A log ended inside a record | In a full pool, a write was short and the next one failed. | A record may end at its first page boundary only if its append failed. |
| After an eviction, a tree was no prefix of its changes: two files were empty, and both were exported | Only each file is promised to be a prefix. | Trees with changes in the lost journal are checked file by file. |
| Another host got a file whose writer had seen `EIO` | The mount still ran, and the worker had closed the file. | Only a killed host keeps what it held. A second model checked this. |
| A written frame was in no listing | Its own host may unlink it while it is open. This cause is inferred; the records were gone. | Such a write need not appear. A second model checked this. |
| A file whose only uncommitted record was damaged had no export | The manual promised one, but it would equal the committed version. | The manual is corrected. The log must name the file, and it must stay locked. A second model agreed. |
| A stream of 355 MB took 70 s under ThreadSanitizer | Hundreds of reads had the 40 s limit of one call. | Each read has 10 s. A second model checked this and the next four. |
| A dead owner's file was read as empty after a listing had shown it | A listing commits no data. | It no longer counts as an observation of the write. |
| An evicted host read a digest that never existed | Its read overlapped its successor's write, and may mix versions. The pages were not recorded, so the mix is inferred. | Such a read is checked page by page. |
| A frame in a damaged journal was neither committed nor exported | It was replayed, and a waiting `unlink` of another host then removed it. | Such a removal counts, except after an eviction. |
| `EISDIR` from `rm` | Its mount had just died. | Valid only then |
| An `fsync` waited for the hive, 0.96 s into a partition | A stream had put 6 MB or more into an 8 MiB journal, beside the other writers. Nine earlier syncs were prompt. | The check ends where a stream begins. No second model checked this. |
| `ESTALE` from `rm` on a cut-off host | It is documented; the narrowed allowance had left out `rm`. | Added |

The salvage check was also tested on real records, by deleting each export in turn. That showed a hole which its
planted violations had not: a rename in flight counted as a removal, and excused the loss of its file. Exports of
archives, published files and lock files are still not compared with what was written.

## Cost

| Short run | Before, 32 busy cores | Now, 32 busy cores | 2 cores | ThreadSanitizer, 32 busy cores |
|---|---|---|---|---|
| Power cuts | 67 s | 91 s | 110 and 149 s | |
| All faults | 76 s | 85 s | 112 and 125 s | 159 s |
| Journal faults | | 69 s | 88 s | 151 s |
| Full pool | | 44 s | 82 s | 133 s |

These are single runs, at load averages of 30 to 140. The timeout is 300 s.
