# Other requests waited behind a deep queue of writes

**Found by** an independent tester (a model); [546](546-requests-behind-direct-writes.md) has the symptom. The mount bounded the memory of unanswered writes by not reading the FUSE device.

**Fix.** It keeps reading, and moves the data of each write beyond that bound to an unnamed file in `/var/tmp`, which it maps. Requests still start in their order.
A recall also waits, for up to 2 s, until the mount has read the writes that were queued at its arrival, because a `RELEASE` may be behind them.

| Option | Why not |
|---|---|
| No bound | The mount would copy each buffer that an application has in flight, also if all requests share one. |
| Change `max_background` through fusectl | A `RELEASE` needs a background slot too, and fusectl may be absent. A burst is queued before the limit can fall. |

**Cost.** `fio` with 256 direct writes of 1 MiB in flight wrote 323 MiB/s instead of 399 MiB/s (one run each, on a very busy machine). The mount's peak memory was the same.
Such data can reach the local disk, and a read error there ends the mount with `SIGBUS`.

**What remains.** Beyond 2 GiB, or with under 1 GiB free in `/var/tmp`, requests wait as before.

**Test.** `test_closed_file_is_released_beside_many_direct_writes` fails without the fix.
