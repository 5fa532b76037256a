# The metric of failed disks omitted unwritable ones

**Found by** an independent tester (a model). `status` showed `disk_failed`, but `HivefsDiskFailed` could not fire.

**Cause and fix.** `hivefs_node_failed_disks` counted only the directories that the node cannot use at all. It now adds those that refuse appends, at no cost.

**Test.** `test_the_failed_disks_metric_counts_an_unwritable_disk`.
