# 112: What review and fresh seeds found in the speed work

| Change | Fault | Found by | Fix |
|---|---|---|---|
| Renames that precede the upload | An entry counted as complete once the watermark had passed its record. After journal damage, a skip record advances the watermark too, so a partial file appeared under its final name. | Reading. The salvage workload wrote only small files and accepted any prefix; extended, it failed 4 of 600 seeds. | The shard tracks the awaited records, and unlinks a file whose record is skipped or missing. |

Seeds 1,637,500 to 1,667,499 then passed, with the new chunk table and with partitions between nodes alone.

Two mechanisms had no coverage in the simulator. Its lock protected only the locked file, so it missed
the fault of [103](103-locks-across-a-restart.md); it now also uses a lock file. Its recursive removals
went in name order, and so never acquired a directory; a new workload removes in listing order.

On `be04436`, seeds 300,001 to 400,000 all pass at the first attempt, with 727,865 power cuts. Six real
clusters on 8 cores each (fault seeds 101 to 106) had 1,022 host power cuts, 128 of them during recovery,
and 291 node power cuts, with no violation in 317,809 durability checks. All ten mutations are detected.

## Two faults that the audit of journal faults found

| Fault | Cause | Why the simulator missed it |
|---|---|---|
| Files that an evicted host had open kept their space for an hour | The reaper skipped evicted journals, and so never ended their silence | Its salvage workload keeps no unlinked file open |
| The mount after an eviction hung, in 2 of about 20 runs | A rename between two owned directories listed the new parent as the moved inode. The export then followed a directory that was its own parent. | That workload renamed only within one directory; it now also renames into a new one |

The first guesses for the hang were a clone whose chunks had been collected, and something that the evicted mount did
after it reconnected. `hivefs journal inspect` on the kept journal showed the endless path.

During the later speed work, 13,500 fresh seeds on five intermediate commits all passed. On `9262524`, seeds 2,060,000
to 2,061,999 and 2,070,000 to 2,074,999 pass.
