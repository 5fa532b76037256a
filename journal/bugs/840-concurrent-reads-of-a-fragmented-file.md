# Concurrent reads of a fragmented file never ended

**Found by** an independent tester (a model). With 200 idle open files of 64 MiB, four threads read an image with scattered overwrites. One read of 32 ended in 20 s.

**Cause.** Above the budget of cached extents, each new page of a file map evicted the file's other pages. A read needs all of its pages at once,
so the readers kept evicting each other's.

**Fix.** The ranges of reads that are fetching pages are not evicted.

**Cost.** Those extents can exceed the budget.

**Test.** `test_concurrent_reads_end_while_idle_files_exceed_the_extent_budget`.
