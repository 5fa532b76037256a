# A sole writer's write lost a direct read into a mapping, on Linux 7.3

**Found by** an independent reader (a model) of the journal's accepted costs. [1360](../decisions/1360-untracked-readers.md) made a file's only write-only descriptor direct on kernels with synchronous direct I/O.
If another descriptor then mapped the file, and an `O_DIRECT` read had pinned a page of that mapping, an ordinary `write` to that page lost the read's bytes. Release 0.3.0 kept them.

**Cause.** The kernel drops the pages of a direct write before it sends a request, and a descriptor's mode is fixed at its open.

| Option | Result |
|---|---|
| Bypass the cache only while no other descriptor is open | Impossible: the second open cannot change the first descriptor. |
| Make the later `O_RDWR` descriptor direct | Exact, but its `mmap` fails with `ENODEV`, in programs that have no direct read at all. Not built. |
| Give later opens a new node, and forward each write to its pages | The two nodes would have separate sizes, inode locks and `inotify` watches, and `/proc/self/fd` reaches only the old one. Not built. |
| **Keep that writer cached, as 0.3.0 does** | Chosen. |

## Cost

`bench/main_job.py --directory /dev/shm --size 2GiB`, in three alternating runs. Cells give the median and range in GB/s.

On an otherwise idle machine with Linux 6.18, where that writer was cached already, nothing changes:

| Row | Before | After |
|---|---|---|
| `stream-0` | 1.09 (0.38–1.16) | 1.12 (1.10–1.13) |
| `stream-100` | 1.54 (1.40–1.58) | 1.55 (1.50–1.64) |
| `write-80` | 4.36 (1.74–4.39) | 4.36 (4.28–4.39) |

On Linux 7.3, the gain of 1360 is gone. These runs had `--size 512MiB`, and 4 cores of a machine with a load average of about 100:

| Row | Before | After | The writer's CPU seconds a GB |
|---|---|---|---|
| `stream-0` | 0.47 (0.47–0.48) | 0.46 (0.38–0.47) | 0.04, now 0.49 |
| `stream-100` | 1.68 (1.39–1.93) | 0.94 (0.51–1.06) | 0.04, now 0.55 |
| `write-80` | 1.56 (1.31–1.63) | 1.27 (0.98–1.32) | 0.04, now 0.47 |

**Open.** Up to Linux 6.11 the sole writer is direct, as in 0.3.0, and so has this loss. On each kernel, so has a cached write that waits.

**Test.** `test_write_of_a_sole_writer_drops_no_page`, which is an expected failure up to Linux 6.11.
