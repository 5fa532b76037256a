# A test's blocked locks ended by themselves after 1.5 s (no bug)

**Symptom.** With 16 test workers, `test_write_completes_while_invalidations_of_other_files_are_blocked` found its 80 locks granted. Beside other copies of
itself it failed in about 10% of the runs, and in none of 59 on 0.3.0.

**Wrong guesses.** A regression of the file coherence classes, and the poll of open files every 3 s.

**Cause.** With a pause of 4 s before the check, both releases grant all locks 1.49 to 1.51 s after the writes have begun. The mount has then found that each
write's locked page is not up to date, so it needs no drop. A read of that page still waits, so no outdated byte is returned. The test sleeps for 1 s of those 1.5 s, and
its 80 `fsync` calls take 0.3 s, or more on a shared disk. Why 0.3.0 missed that window less often is not known. An idle machine shows no slower `fsync`.

**Change.** The `fsync` calls run concurrently. An attempt is repeated, up to five times, only if its setup took over 1.25 s before the measured write began, and the locks then ended.
A first version measured that time after the write. A second reader (a model) rejected it, because a write that sometimes waits for the invalidations would have been repeated too.

**It failed again in CI,** with a setup of under 1.25 s. In 60 runs on an overloaded machine, the measured part took up to 0.24 s, which is all that the window leaves: it began with a create, which waits for the nodes' disks.
The file is now opened before the window, and the second sleep became a wait until 80 threads of the mount sleep on page locks. Those threads stay blocked after the locks have ended, so
each attempt also creates and writes a second file, and then requires that all 80 are still blocked. No limit has changed.
