# io_uring writes at the position still overwrote each other (partly open)

**Found by** independent testers (models); these are the remainders of [640](640-ring-write-after-an-exit.md), [641](641-outdated-file-position.md) and [740](740-misattributed-ring-entries.md).
`PositionGuard` missed callers outside the mount's PID namespace and closed registered descriptors, refused correct calls, and was slow.

**Cause.** For an asynchronous call, `fuse_direct_write_iter` and `fuse_direct_read_iter` use `fuse_direct_IO`. With `FUSE_ASYNC_DIO`, that returns `-EIOCBQUEUED`, after which io_uring stores no position.
Without the flag it returns the count, but in the source of Linux 6.18 nothing advances `ki_pos`. The build of Linux 7.3 in [309](309-short-transfers-of-io-uring.md) behaved so too.
Our present build of 7.3 does advance it, as a mock filesystem showed, also for short transfers. We did not find the source of that change.

**Fix.** Both builds report one version, so `ProbeDirectPosition` tests the kernel on a detached FUSE mount. If the position advances, the mount omits `FUSE_ASYNC_DIO`. Positions are then exact without `/proc`,
each direct write holds the inode lock, and an exit waits for the thread that writes. As in [301](301-ring-append-overwrote-data.md), the kernel then repeats a refused later request of an `O_DIRECT` call through its pages,
so that offset stays suspect.

Other mounts keep the guard, with two changes:

- If the file has another handle and a matching entry uses a registered file's position, the positions in `/proc` admit nothing.
- io_uring calls `vfs_poll` before a transfer, with an event mask that `poll`, `select` and `epoll` never use. So from Linux 6.12 on, a mount outside the initial PID namespace answers `POLL`.
  After such a request of a hidden caller, its direct handle refuses each offset at which an earlier request began.

| Option | Why not |
|---|---|
| An open without the ownership waits or fails | The second host could not open a lock file to wait for its lock. |
| Cache each descriptor | Two hosts could map the index of one SQLite WAL. |
| `FOPEN_STREAM` | `pread` and `lseek` would fail. |
| Also refuse a hidden ring's repeated offsets with `O_DIRECT` | QEMU and databases rewrite blocks. That position is unreliable on ext4 too. |

**Cost.** Three alternated runs on four cores of a very busy machine:

| Work | Before | After |
|---|---|---|
| `libaio` reads of 4 KiB from the hive at a depth of 16, which is now 1 for each thread | 5,500 to 9,300 a second | 1,000 to 2,000 |
| The same for writes | 12,300 to 16,700 | 12,900 to 16,100 |
| A buffered io_uring write on a mount that answers `POLL`, which the kernel sends 255 times | 0.08 to 0.11 ms | 2.9 to 7.0 ms |
| A cached io_uring read there | 3 to 4 µs | 16 to 170 µs |

On such a mount, a hidden ring's explicit offsets cannot repeat on a direct descriptor without `O_DIRECT`.

**What remains** needs a mount with `FUSE_ASYNC_DIO`: a hidden caller with `O_DIRECT`, or whose calls send no `POLL`; a hidden process's registered write after its exit, which sends no request;
and the guard's false refusals and cost. The `asynchronous` cases of `test_synchronous_direct_io.py` are expected to fail, one for each of these.

**Tests.** Its other cases fail without the fix. So do `test_hidden_ring_write_at_the_position_overwrites_nothing` and `test_registered_file_beside_another_descriptor_overwrites_nothing`, in both modes.
The position tests now require the one result that fits the kernel's position.
