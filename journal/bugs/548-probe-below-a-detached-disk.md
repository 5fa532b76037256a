# The latency probe writes below a detached disk

**Found by** an independent tester (a model). A running node created `latency-probe`, of 16 KiB, in the empty mount point of a disk.

**Cause.** Each probe opens that file by its path, in the directories that were usable at the node's start.

**Fix.** The probe creates its file only in a directory that has `containers/`. That costs nothing.

**Test.** `test_a_running_node_writes_nothing_below_a_detached_disk`.
