# A killed process waited in an `O_DIRECT` read

**Found by** an independent tester (a model). On a cut-off host, `SIGKILL` did not end such a read.

**Cause.** The kernel sends its requests in the background, and interrupts none. [309](309-short-transfers-of-io-uring.md) probed only the callers of writes.

**Fix.** The mount probes the caller of each direct read that waits. One that `/proc` does not show still waits.

**Cost.** One read of `/proc` every 200 ms for each such request.

**Test.** `test_killed_direct_reader_ends_while_its_host_is_cut_off`.
