# Verification after the fault fixes

Each round of fresh seeds after the reviews found something, so the rounds are listed in order.

| Round | Result | Cause |
|---|---|---|
| 30,000 simulator seeds | 4 fail | Three: an eviction after a refusal marked intact exports as incomplete. One: the workload listed a directory during its own host's rename, which the kernel's lock excludes. |
| 47 history audits | 3 fail | A crash late in a salvage kept the old id's references for ever. A read [stalled for 14.6 s](183-confirming-replies-under-a-held-lock.md). An evicted host now continues, so its discarded names give `ENOENT`. |
| 12,000 kernel seeds | 48 fail, 9 with a wrong answer | [Two were fixed](184-killed-writes-without-a-request.md). |
| 50 history audits of seed 1 | 1 fails | A second cause of the stalled read |
| 87 history audits of fresh seeds | 8 fail | Six: an appender that had yielded got `EBUSY` during a fault, which needs a short `--write-wait` and so never occurs with seed 1. One: a power cut shortened an unconfirmed append, which a narrowed allowance no longer covered. One: see below. |
| 100,000 simulator seeds | 2 fail | See below. |
| 10,000 kernel seeds from 30,001 | 22 fail, 6 with a wrong answer | Not diagnosed: 33477 (an old block after a lock). Like the known gaps: zeros in 32663 and 33143, and a directory's old mode in 30382, 36940 and 37008. |

Most new false alarms came from two changes of behaviour, appenders that take turns and evicted hosts that
continue. Both were merged without a run of the audit.

## Speed

Three alternating runs of `bench/main_job.py --size 2GiB` on tmpfs, on an idle 32-core machine, before the last
fixes of page coherence. Each pair of ranges overlaps.

| Row | 0.1.0 | With the fixes |
|---|---|---|
| `write-0`, GB/s | 0.89, 2.34, 2.10 | 2.27, 1.81, 2.38 |
| `write-80` | 5.93, 5.10, 4.67 | 5.63, 4.57, 5.02 |
| `frames` | 0.57, 0.42, 0.46 | 0.50, 0.42, 0.52 |
| `mmap` | 0.43, 0.40, 0.41 | 0.46, 0.39, 0.37 |
| `hot-read` | 5.79, 4.29, 4.95 | 4.98, 4.79, 4.87 |
| `fsync`, writes a second | 8,583, 6,595, 7,191 | 6,571, 6,472, 6,701 |

## Results of 0.1.0

34 audit seeds (84 minutes of faults, 937 host power cuts), 3 minutes on 7 machines and 100,000 simulator seeds
passed, as did fsx (a million operations during 192 node kills) and fsstress. None of them found the faults that
were fixed here.
