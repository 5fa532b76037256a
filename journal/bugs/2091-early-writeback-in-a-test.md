# A test's stores were written back before its write was cancelled

`test_writeback_does_not_store_a_cancelled_write` failed once on the emulated Linux 6.1, beside a full load. The stores' writeback began about 0.9 s after the mount, waited 30 s for the other host, and failed with `EBUSY`.
The killed writer could not exit meanwhile, and the test releases the file only after that exit. The discard was logged, and `msync` failed.

It then passed 50 of 50 runs. **What started the writeback is not known.** A candidate is a slow recall, which now writes back the pages of a file with locks.

The kernel may start a writeback at any time, so the test repeats its setup, up to three times, but only if the mount has logged that discard and `msync` has failed. A second reader asked for those two conditions.
