# No journal could be created without `fallocate`

**Found by** an independent tester (a model) who compared the code with the documentation of outside software. On ext3 a mount failed with "cannot allocate a journal size".

**Cause.** Without `fallocate(2)`, `posix_fallocate` writes single bytes, which a descriptor with `O_DIRECT` refuses with `EINVAL`.

**Fix.** The journal's creation ignores that error and `EOPNOTSUPP`. It writes the whole file with zeros anyway, so the allocation only keeps the file contiguous and finds a full disk early.

**Test.** `test_a_journal_needs_no_fallocate` was an expected failure.
