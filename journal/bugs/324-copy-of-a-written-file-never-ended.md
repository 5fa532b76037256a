# `cp` of a file that its host kept writing never ended

**Found by** an independent tester (a model). One process rewrote a block each millisecond. `cp` of that file did not end, and
ignored SIGKILL.

**Cause.** A clone refers only to committed chunks, so `CloneFrom` drained the source until the first part was committed. The writer
replaced that part during each drain. The copy had begun to change its destination, so no signal could cancel it.

**Fix.** A call drains its source at most once. It then reads the parts that are still uncommitted, and writes their bytes, 1 MiB at a time. Each step
makes progress, and a signal ends the call after it.

**Cost.** Those bytes are chunked again, instead of shared at once.

**Test.** `test_copy_of_a_continuously_written_file_ends` in `test_copy_file_range.py`.
