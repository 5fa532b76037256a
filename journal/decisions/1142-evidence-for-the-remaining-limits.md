# The evidence for the limits that remain

Each case that stays open was said to be a limit of the kernel, to lie outside the fault model, or to be a correct refusal. A model that had not made those claims
checked them against the source of Linux 6.12.124, or by a run on Linux 7.3. [Known issues](../../docs/reference/known-issues.md) states the results.

## Limits of the kernel

| Case | Evidence | Result |
|---|---|---|
| A direct read into a mapping is lost | `fuse_do_setattr` calls `invalidate_inode_pages2` for each change of the size. `invalidate_complete_folio2` tests the dirty flag, and neither the pin nor the reference count. | Holds for a change of the size. For another host's write within the size, `fuse_reverse_inval_inode` accepts a range, so a mount could spare other pages. The written page would still be lost. |
| A refused cached write is visible | `fuse_fill_write_pages` copies into an up-to-date page and unlocks it before the request. | Holds for a cached descriptor. "A mappable descriptor must be cached" is **not** true since Linux 6.6 (`FUSE_DIRECT_IO_ALLOW_MMAP`). That flag stays rejected ([306](../bugs/306-bytes-of-a-refused-cached-write.md)): it applies to the whole mount, so a host without the ownership could dirty pages. |
| A read beside growth returns zeros | `filemap_read` calls `filemap_get_pages`, then `i_size_read`, and copies without a lock. | Holds. No test forces the race on a real kernel. |
| `getcwd` keeps an old path | The system call walks `d_parent` under RCU, and calls no filesystem. | Holds. |
| `ESTALE` instead of `EEXIST` | `__d_unalias` returns `ESTALE` if either trylock fails. `do_mkdirat` leaves before `retry_estale` if `filename_create` fails. | Holds. |
| `EPERM` for a new owner's `fchmod` | `chmod_common` makes no permission request, and `fuse_do_setattr` calls `setattr_prepare` on the cached owner. | Holds with `default_permissions`. Without it the check is skipped, but POSIX ACLs need it ([467](../bugs/467-what-fuse-leaves-open-for-names.md)). |
| io_uring's file position | `io_kiocb_update_pos` copies `f_pos` at the submission. On ext4, two `O_DIRECT` overwrites of 4 KiB at the offset -1 both went to offset 0, when submitted together **and in sequence**, and the position stayed 0. Cached writes went to 0 and 4,096. | Holds for overwrites. ext4 does advance the position of an extending write ([1022](../bugs/1022-narrower-position-guard.md)). |
| Locks on directories and FIFOs | `flock` falls back to `locks_lock_file_wait` without `f_op->flock`, which `fuse_dir_operations`, `nfs_dir_operations` and `pipefifo_fops` all lack. | Holds. |
| An eviction leaves a prefix of a write | `fuse_perform_write` loops over requests, and none has a flag for the last. | Holds only in part. `/proc` shows the length of an ordinary call, which is how appends stay whole. An overwrite would need the hive to hide a second version of a range, and a call can exceed the journal. No promise covers it, and the export has all bytes. |
| `EINTR` for opaque and direct writes at an outdated size, and `RWF_NOAPPEND` through io_uring | `fuse_write_flags` sends `f_flags`, `O_DSYNC` and `O_SYNC`, and not `IOCB_APPEND`. | Holds. The second case had no test after hidden callers were refused, and now has an expected failure. |
| A new mount propagates writable | A slave namespace made its copy of a tmpfs read-only. After the tmpfs was replaced in the master, that namespace could write. | Holds. |

## Outside the fault model

| Case | Argument | Result |
|---|---|---|
| A journal's snapshot passes for the original | A cut-off host that is rolled back has the same disk, and the hive has the same state, as after a power cut at the time of the snapshot. | Holds. |
| A restore of all machines undoes revocations, or forks a grown pool that no reachable host or node knows | No reachable byte records the later events. | Holds. Repeating `host forget` works. |

## Correct refusals

| Case | Check | Result |
|---|---|---|
| A restored hive refuses a confirmed record | The export has the bytes, `drain` fails, and the file has the restored version. | Holds. The expected failure stays, because a confirmed change leaves its path. |
| Backpressure beyond 2 GiB of writes | The bound is `kMaxUsedBytes` of the spill file, and the refused call has no effect. | A stall. It has no test at that size. |
| A paused host loses an open file | After the file's chunks were collected, its read gave `ESTALE`, and no bytes. | Holds. The test used to skip itself at that point. |
| `SEEK_HOLE` under a lease | It returns the size, and finds the hole once the lease has ended. | Allowed by POSIX. |
| `EIO` for a reverted file that another host has rewritten | Reads return the rewritten bytes, and the acknowledgement ends the error. | Holds ([682](../bugs/682-rewritten-reverted-file.md)). |

**Tests.** `test_kernel_limits.py` and `test_recovery_limits.py` assert the documented results, on this release and on 0.3.0. They replace the expected failures of the cases that lose no data and return no wrong byte.
