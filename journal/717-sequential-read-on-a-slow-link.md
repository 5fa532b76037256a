# A sequential read nearly stops on a slow link (open)

**Found by** an independent tester (a model). Over three links of 1 MiB/s, reading 32 MiB took 83 s or more. At 512 KiB/s, one run read 2.5 MiB in 170 s.

**Probable cause,** from the code. Each group of the readahead is requested from the next replica after 100 ms, and a download starts again after 20 s, so copies fill the links.

**Not attempted.** The window would have to follow the measured rate.

**Test.** `test_a_sequential_read_keeps_up_with_a_slow_link`, expected to fail.
