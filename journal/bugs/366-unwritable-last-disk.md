# Write errors on a node's last disk throttled the pool

**Found by** an independent tester (a model). With write errors on the containers of one node of five, a writer got 1 MiB/s, and no
warning named the disk.

**Cause.** The last disk never counts as failed, and the probes for slow nodes measure only time, so a fast error looked healthy.
The node stayed a base voter that acknowledged nothing, and each upload waited 2 s before the extra voters got its bytes.

**Fix.** A node reports its disks once appends have failed on all of them for 1 s. `status` names them, and the control leader marks
the node as slow, which takes it out of uploads and leaderships. Its repairs keep trying, and the first success ends the mark. A pass
now ends at its first failed append, where it used to fetch the whole queue in vain.

Marking the last disk as failed was rejected: that lasts until a restart, and its copies may still be readable.

**Cost.** The first upload after the fault still waits 2 s. In the tester's case, files of 24 MiB then took 1.6, 0.2 and 0.2 s.

**Test.** `NodeThatCannotAppendIsReportedAndDelaysNoUpload`. This fix missed `ENOSPC`: see [372](372-appends-that-fail-with-enospc.md).
