# 1441: One journal sync, as one job

[381](../bugs/381-damage-to-the-last-sync.md) made each `fsync` wait for two syncs, so that recovery can tell damage from a torn tail. With the extended attribute of
[680](../bugs/680-copy-restored-in-place.md), that was four waits for other threads. On busy cores several of them lasted until the next scheduler tick, 4 ms.

All figures are from a virtual machine whose 32 cores had a load of over 100, on Linux 7.3. Runs alternated, and rates vary by a factor of three. The counts are exact.

## Changes

| Change | Its own gain |
|---|---|
| A **mirror**: the group also goes to one of two slots after the ring. | One sync instead of two. With plain system calls on ext4, 8 KiB take 110 µs instead of 139. A write without any proof takes 65. |
| The writes, the sync and the attribute are one job on a disk thread. | Not separated from the mirror. See the next table. |
| The mount's threads have a slice of 100 µs. | See the next table. |
| The attribute is on the journal's directory. | On XFS, an attribute of the file's own inode forced the log at the next sync. On ext4, 122 µs instead of 161. |

| `bench/journal_sync.py --cores busy`, ext4, three runs | fsyncs/s | Median ms | Untar, files/s |
|---|---|---|---|
| Before | 328, 189, 147 | 2.3, 4.7, 7.5 | 120, 107, 108 |
| Only the slice | 238, 230, 250 | 4.0, 4.0, 4.0 | 163, 161, 146 |
| Only the mirror and the job | 265, 322, 237 | 4.0, 3.8, 4.0 | 164, 188, 152 |
| All three | 722, 115, 618 | 0.23, 4.0, 0.31 | 772, 207, 477 |

| With all four changes, three runs each | fsyncs/s before | After | Untar before | After |
|---|---|---|---|---|
| ext4, busy | 395, 262, 294 | 501, 358, 361 | 178, 191, 174 | 671, 514, 375 |
| XFS on a loop device, busy | 134, 89, 220 | 433, 255, 149 | 96, 50, 141 | 234, 394, 438 |
| ext4, real-time priority in place of idle cores | 2,072, 1,842, 2,895 | 2,687, 4,165, 4,404 | 529, 665, 1,257 | 1,103, 1,315, 1,378 |

On XFS a 4 KiB write with `fsync` now takes 1.03 flushes of the device, and took 3.01.

The slot has 128 KiB. On ext4 a mirrored group of 64 KiB took 166 µs against 194 with two syncs, one of 128 KiB 231 against 201, and one of 256 KiB 364 against 257.
Where each sync waits for a tick, the mirror wins at every size.

## Safety

The naive form, one sync without a copy, is the mutation `confirm-without-mirror`. The random crash test fails with it, because it now damages the last confirmed entry after a power cut.
Two slots are needed: a power cut can tear the slot that is being written, and the previous group must then still have its copy.
Each mirrored group's headers prove that all earlier groups are synced. The timer still writes a superblock every 50 ms, so damage to both copies passes for a torn tail only for about 100 ms.
Recovery uses the mirror only for groups that no superblock covers, so older damage is reported as before.

## Mistakes

- The first version wrote a superblock in the background right after the open, to set the version. That write kept the file locked after the journal's destruction. The version now goes with the next superblock.
- The first measurements on XFS had no mirror. XFS refuses to allocate a file's whole size unless that much is free, even if the file already has it, and the mount fell back to two syncs with a
  warning. The count of flushes showed it, and the rates did not. A resize had the same fault.

## What stands in the way

The roofline is two FUSE round trips and one sync, about 0.15 ms here. The median at real-time priority is 0.18 to 0.28 ms.

On busy cores the mean is 0.3 to 2.4 ms. By `schedstat` the main loop runs for 55 to 80 µs of an operation, and waits in a run queue for 80 to 2,100 µs. The disk thread waits 15 to 500 µs, and the caller about 50.
The likely cause is that a thread which the loop wakes preempts it, and the loop then waits for a tick behind the busy process. Nice values of -5 and -15 changed nothing, and
nor did five other pairs of slices, from 100 to 1,400 µs, within the noise.

Not tried: both writes at once, which would save about 45 µs but needs asynchronous I/O and so a kernel worker. `Prepare` and `Commit` are not on the path of an `fsync`, and were not changed.
