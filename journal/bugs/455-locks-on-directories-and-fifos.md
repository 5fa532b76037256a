# Two hosts can both lock one directory or FIFO

Known from our own documents. It stays open, because the kernel gives a FUSE filesystem no part in these locks.

## Cause

We read Linux 6.1 and 6.12. `flock(2)`, `vfs_lock_file` and `vfs_test_lock` in `fs/locks.c` call the file's `flock` or `lock` operation if it has one, and otherwise
use the kernel's local table.

| File | Its operations | `flock` and `lock` |
|---|---|---|
| Regular | `fuse_file_operations`, `fs/fuse/file.c` | Send `SETLK`, `SETLKW` and `GETLK` |
| Directory | `fuse_dir_operations`, `fs/fuse/dir.c` | Absent |
| FIFO | `pipefifo_fops`, `fs/pipe.c`, through `init_special_inode` | Absent |

These tables are constant, so no `INIT` flag or reply selects another. The mount gets no request, and can neither forward such a lock nor refuse it.

## Options

| Option | Outcome |
|---|---|
| Watch `/proc/locks` | It shows a lock only after the call has succeeded. |
| Hold a local lock on each directory until the hive grants it | Nothing tells the mount that a caller wants it, so each non-blocking call would fail. |
| Let only one host open a directory | Every concurrent listing would wait. A FIFO's open sends no request either. |

Applications must lock a regular file.

## Test

`test_a_lock_on_a_directory_or_fifo_excludes_another_host` in `test_known_issues_names.py` is expected to fail.
