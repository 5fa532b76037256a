# An upgraded manual `node run` ignored its records

**Found by** an independent tester (a model). It is a regression of [720](720-state-directory-of-a-manual-run.md). With its first disk unmounted, a sole node founded an empty pool below the mount point.

**Cause.** 0.2.0 left the record of its disks beside `/etc/hivefs/node.toml`, and the new program looked only in the unit's state directory.

**Fix.** A manual run keeps the configuration's directory if only that has the record. It costs nothing.

**Test.** `test_a_manual_run_refuses_an_unmounted_first_disk[/etc/hivefs]`.
