# Reporting failed writebacks from the mount

## Problem

Kernel seeds 43802 (an old block after the host's own write) and 33477 (an old block after a lock) looked like outdated
pages. Their logs show one other cause. A host that had yielded the file stored to a mapping, and the writeback got
`EBUSY`. The `close` of an unrelated process took that error, and the writer's `fsync` succeeded.

The model is stricter than Linux here, whose `fsync` has an error cursor for each open file. But `close` tests and clears
one flag of the inode, and so does any `fsync`. On a real kernel, the writer's `close` succeeded after a reader's `close`.
It also did so without any other process: the mount's own `fsync` at an unlock cleared the flag.

## Options

| Option | Outcome |
|---|---|
| `FOPEN_NOFLUSH` for all readers | Not built. Their `fcntl` locks would end late, and other writers and the mount would still take the error. |
| Fail the writeback, and also keep the error for each handle | Not built. `fsync` would fail twice, readers would still get `EIO`, and a `close` that fails in the kernel sends no `FLUSH` to end its locks. |
| **Answer the writeback with success, and report from `FLUSH` and `FSYNC`** | Chosen. |

Only `FSYNC` clears a handle's error. Python's `mmap` and each child process close a duplicate and ignore the result.
`sync_file_range` sends no request, and so no longer reports such an error; it promises no durability either.

## Confirming replies in one place

Five call sites confirmed earlier replies. `RecordRequest` now does so from the opcode and the thread, which a closed
file keeps too. We expected that to end the wait of [183](183-confirming-replies-under-a-held-lock.md), but it does so
only if the same thread makes both calls. For another thread, nothing in a `GETATTR` shows that its caller holds the
inode lock. Repeating the probe cannot help there, so the update is now refused at the first one after the lock's timeout
of 250 ms, instead of the fourteenth. The call gets `ESTALE`, which releases the lock, and the kernel restarts it.

A `WRITE` confirmed no earlier write, since both could belong to one call. In seed 263050 it held the inode lock for 15 s,
so the size could not fall and a reader got `ESTALE`. It now confirms them unless it starts where the last one ended.

## A page lock of the wrong thread

In seed 272214 a host read an old block after its own write. The write's last page was dropped and read again while the
write waited. The reader was then descheduled with that page locked and not yet up to date, which the mount took for the
write's own lock. A `READ` during the write now refutes that, and the write waits for the drop.

This misses a `READ` that is answered between the write's copy and its request. That needs the writer to be descheduled
through a drop and that `READ`, and then the reader through the probe. No seed has shown it. Seed 272214 passes, but
its schedule now differs before the failure.

## A writeback that reverted a cached write

Seed 172514 lost a confirmed write, and a real kernel does so too. The write's page was dropped and read again before the
host applied it. A mapping dirtied that page, and the drop after the write then wrote its old bytes back.

A direct write makes such a `READ` wait, but a cached write's page can be read before its request exists. So a writeback
now omits the write's range until the page has been read again. Ending that at the write's reply would be too early on Linux
6.1, whose drop does not wait for a writeback that has started.
