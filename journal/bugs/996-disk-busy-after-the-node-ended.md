# A test's `umount` of a stopped node's disk got `EBUSY`

**Found by:** CI on a busy machine, in `test_a_manual_run_refuses_an_unmounted_first_disk`.

**Cause, by argument.** The node had exited. The kernel tears down an io_uring in a worker, so the files
of its last requests can outlive the process.

**Fix.** The setup of that test, and of `test_node_writes_nothing_under_an_unused_mount_point`, detaches
the disk with `--lazy`. Both only need an empty mount point, and their checks are unchanged.
