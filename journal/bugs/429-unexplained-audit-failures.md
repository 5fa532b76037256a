# Audit failures whose records are gone

Our own runs on an overloaded machine had these. None is explained, and each message was lost with its files.

| Run | Repetitions |
|---|---|
| `test_promises_hold_in_a_full_pool`, once, before [362](362-repair-of-damaged-containers.md), [364](364-moves-that-cannot-finish.md) and [331](331-copy-hung-in-a-full-pool.md) | Nine runs on the seeds 1 to 6 pass on later code, at a load of 70 to 130. |
| `test_promises_hold_under_journal_faults` with seed 9401, after 13 s at a load of 350 | One repetition passes. The faults of that test last about a minute, so it ended early. |
| One audit, not identified, during the work on [310](310-file-position-of-io-uring.md) | Later runs of all four pass. |

Under ThreadSanitizer, the audits take 185 to 284 s at a load of about 80, and exceed their timeout of 300 s at a load of 280.
