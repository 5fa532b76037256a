# `tail -f` blocked the appends of a disconnected host

**Found by** an independent tester (a model).

**Cause.** A direct append drops the last page. The reader's next `READ` locks it, and needs the page's earlier bytes, of which the host kept no copy after their commit. The next append waits for that lock.

**Fix.** While it owns a file, the host keeps the bytes that it has written to the page in which its records end, from the last committed one on.

**Open.** A read of any other bytes that the host lacks, also in that page, still blocks a write to the same page. The kernel holds the page's lock until the `READ` is answered, and the only early answer is an error for a correct read.

**Cost.** Up to 4 KiB for each owned file and each uncommitted record.

**Tests.** `test_a_disconnected_host_appends_beside_a_reader_of_the_last_page`. `test_a_disconnected_host_overwrites_a_page_that_a_reader_awaits` is expected to fail.
