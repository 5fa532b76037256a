# Requests wait behind a deep queue of direct writes

**Found by** an independent tester (a model). Beside `fio` with 256 direct writes of 1 MiB in flight, a host closed another file. Other hosts then got `ENODEV` from `mmap` and `EBUSY` from `unlink`.
With a depth of 32 they did not.

**Cause.** The mount bounds the memory of unanswered writes by not reading the FUSE device, so the file's `RELEASE` waits in the same queue, and a recall awaits it for only 50 ms.
0.2.0 allowed 64 background requests, which stay below that bound. But 64 waiting writes then blocked each read.

**State.** Fixed in [642](642-spilled-writes.md). The kernel limits the count of background requests, not their bytes, so one fixed limit cannot serve both cases.

**Test.** `test_closed_file_is_released_beside_many_direct_writes`.
