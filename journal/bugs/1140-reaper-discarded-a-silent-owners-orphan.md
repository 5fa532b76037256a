# An eviction exported an undamaged file as `.incomplete`

**Found by** the history audit, once in 15 runs of `test_promises_hold_under_journal_faults`. Its logs were lost. The report showed only that one
file of a new directory was `.incomplete` after an eviction, and that a later file of that directory was whole.

**Wrong guesses.** A gap before the first record would have marked both files. A released Prepare, an early drop of the retained
copies and a changed generation are each excluded by the code. The prototypes of that run did not touch the salvage.

**Cause.** The reaper [discards](../decisions/002-references-and-gc.md) the content of an orphan that no host has open and whose owner cannot drain, so that a full
pool regains its space. It took a recall without an answer for the same condition. So a partition that began between the host's answer to the query
for open files and the end of the recall discarded the orphan 1.8 s later, in a pool with free space. The eviction retains no copy of a discarded
file, and the export therefore marked it. The reported run fits: its eviction began 2.3 s after the directory was created, and its workload
removes files whose writes are uncommitted. That it had this cause is an inference; the simulator shows the same symptom.

**Effect.** The file had no name, so no reachable data was lost. The export reported a loss that the operator could not explain.

**Fix.** Only the owner's answer that the pool is full discards an orphan.

**Rejected.** Omitting discarded files from the export. They are reaped seconds after the eviction, and then look like files whose retained version is lost.

**What remains.** An orphan that a full pool has discarded is exported as `.incomplete`, which it is.

**Test.** `ExportTest.APartitionDuringReapingKeepsTheContentOfAnOwnedOrphan`. Without the fix it exports `file.incomplete` with four zeros in place of
the committed bytes. Two earlier versions of the test passed without the fix, because a host delays its answer to the query for 200 ms after a lookup.
