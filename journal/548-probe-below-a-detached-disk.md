# The latency probe writes below a detached disk

**Found by** an independent tester (a model). A running node created `latency-probe`, of 16 KiB, in the empty mount point of a disk.

**Cause.** Each probe opens that file by its path, in the directories that were usable at the node's start.

**State.** Open. The file has no data and is never read. In `containers/` it could not be created, but the simulator's bit flips would first have to skip it.

**Test.** `test_a_running_node_writes_nothing_below_a_detached_disk` is expected to fail.
