# A refused record during an unlock leaked the lock

**Found by** a reviewer (a model), beside [824](824-locks-of-a-failed-journal.md). The unlock got `EIO`, and no other host got the lock again.

**Cause.** An unlock flushes all files. The loss of one ownership failed that file's flush, which passed for a failure of the mount. The host then forgot the lock without releasing it.

**Fix.** The unlock drains again while the mount works. The file's calls and `drain` report the loss, as after an earlier refusal.

**Cost.** None.

**Test.** `RefusedRecordsTest.LeakNoLockWhoseUnlockAwaitsTheirFile`.
