# Verification after the fault fixes

Each round of fresh seeds after the reviews found something, so the rounds are listed in order.

| Round | Result | Cause |
|---|---|---|
| 30,000 simulator seeds | 4 fail | Three: an eviction after a refusal marked intact exports as incomplete. One: the workload listed a directory during its own host's rename, which the kernel's lock excludes. |
| 47 history audits | 3 fail | A crash late in a salvage kept the old id's references for ever. A read [stalled for 14.6 s](183-confirming-replies-under-a-held-lock.md). An evicted host now continues, so its discarded names give `ENOENT`. |
| 12,000 kernel seeds | 48 fail, 9 with a wrong answer | [Two were fixed](184-killed-writes-without-a-request.md). |
| 50 history audits of seed 1 | 1 fails | A second cause of the stalled read |
| 87 history audits of fresh seeds | 8 fail | Six: an appender that had yielded got `EBUSY` during a fault, which needs a short `--write-wait` and so never occurs with seed 1. One: a power cut shortened an unconfirmed append, which a narrowed allowance no longer covered. One: the workload reopened a file after an eviction, and predicted its content from the discarded version. |
| 100,000 simulator seeds | 2 fail | Failed read rounds accumulated across outages into a false `EIO`. A directory stamp was not synced after a kill. Both have unit tests. |
| 10,000 kernel seeds from 30,001 | 22 fail, 6 with a wrong answer | Not diagnosed: 33477 (an old block after a lock). Like the known gaps: zeros in 32663 and 33143, and a directory's old mode in 30382, 36940 and 37008. |

Most new false alarms came from two changes of behaviour, appenders that take turns and evicted hosts that
continue. Both were merged without a run of the audit.

## Open after the last round

| Failure | What is known |
|---|---|
| Seed 649470 | A file reads as empty 13 s after its fsync. Its writer had restarted, and a node was down until 65 ms before the read. So the replay was probably still waiting, and the checker may not count that outage. |
| Seed 647654 | A workload never ends after repeated crashes of two hosts. |
| Seed 668578 | After kills and swapped disks, a host's journal has no valid superblock. |
| Kernel seed 43802 | A host reads an old block after its own write. |
| Kernel seeds 45435, 47138, 47342, 47521, 47772; 42197, 47116 | Zeros in a log; a directory's old mode. They resemble the known gaps. |
| One journal-fault audit in 16 | A `truncate` by path during the host's eviction left unpredicted content. Probably the workload again predicts from the discarded version. |
| The audit on separate machines | A power loss killed a mount and its watchdog while a notification waited for a page lock. The process could not exit, and the next mount asked for `umount -f`. That was 1 of 15 host power losses in three runs; the run just before passed. |

For the last one, the notifying threads could have a descriptor table of their own and a clone of `/dev/fuse`. The
journal and the received requests would then be released when the other threads exit. This is not built.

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
