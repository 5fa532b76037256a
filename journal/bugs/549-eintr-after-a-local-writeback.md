# A write after `O_TRUNC` got `EINTR` beside a local mapping

**Found by** an independent tester (a model), in 378 of 53,678 iterations on one host, with no signal. No release had it.

**Cause.** A writeback from before the truncation can extend the file again. The mount recorded that as another host's change, whose bytes no hint from `/proc` may put at risk, and so refused the offset 0.

**Fix.** It counts as a local change. That costs nothing.

**Test.** `test_a_write_after_a_truncating_open_gets_no_eintr_beside_a_mapping`.
