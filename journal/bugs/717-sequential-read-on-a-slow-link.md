# A sequential read nearly stops on a slow link

**Found by** an independent tester (a model). Over three links of 1 MiB/s, reading 32 MiB took 83 s or more. At 512 KiB/s, one run read 2.5 MiB in 170 s.

**Cause.** Each group of the readahead was requested from the next replica after 100 ms, and a download started again after 20 s. A cancelled
request is still answered, so duplicates filled the links.

**Fix.** A reply counts as queued while its node is sending large replies, and has answered no request that is 5 s newer. It then has no timeout,
also in a repair. Only 8 chunks of queued replies, or one reply, are requested twice at a time, and the delay before that follows the mean latency while it grows.

**Cost.** Reads leave a replica whose link has just become slow in steps of that size, and a silent one too, for 750 ms.

**Tests.** `test_a_sequential_read_keeps_up_with_a_slow_link`, and `SlowLinkReadTest`.
