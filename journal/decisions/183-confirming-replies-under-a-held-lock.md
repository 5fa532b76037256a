# Confirming replies while an application holds the inode lock

## Problem

In one of 17 runs of the full-pool history test, opening and reading a file took 14.6 s. The reader's host had
changed the file's times, and that `SETATTR` reply assigned a size. The file was not open, so nothing confirmed the
reply. A `setxattr` then held the inode lock for 23 s while it waited for the owner, which truncated the file.

The upper bound of the kernel's size cannot fall below an unconfirmed assignment, and the update could not take the
inode lock to confirm it. It gives up after 64 probes, or about 7 s, and both `GETATTR` and `OPEN` wait for an update.
We first suspected that the owner's frequent truncations starved the reader. But the stall outlasted a second in
which the file did not change.

## Options

| Option | Outcome |
|---|---|
| Confirm each assignment at once, also for a closed file | Not built. Each `chmod` of a tree would cost four more requests. |
| Confirm it at the next request of the same thread | Not built. A command such as `touch` exits without one. |
| **Confirm it when `SETATTR`, `SETXATTR` or `REMOVEXATTR` arrives** | Chosen. Their callers hold the inode lock, which is the proof that the update was waiting for. |

`link`, `unlink` and `rename` hold that lock too, but wait only 1 s for an owner.

A stall of 10.4 s then recurred in one of 50 runs. `setxattr` checks permissions under the inode lock, so its
`GETATTR` waited for the same confirmation before any `SETXATTR` arrived. `chown`, a remote truncation and `setxattr`
reproduce it each time, for 7.5 s, or 14 s after a remote `chown` too. Confirming by the thread before the reload of
permissions fixed only the case of an open file, because a closed file's state does not keep the thread. So probes
that lack only the lock now count as failures, and the update is refused after 14 of them instead of 64. A refusal
is safe: the reply is discarded, and new handles use direct I/O.

## What remains

That call still waits for over a second.

One run of the simulator showed a different lock holder. An open with `O_TRUNC` is answered while a write is in
progress. The opener then takes the inode lock and waits for a page, whose `READ` waits for the confirmation of the
write's reply. Reads fail with `ESTALE` after 7 s.
