# A plain write at an outdated size got `EINTR`

## Problem

Since [300](300-refused-ring-write-truncated-a-file.md) and [301](301-ring-append-overwrote-data.md), each `write` or `ftruncate` at the size that a file had before another host extended it got `EINTR` without a signal.
The request looks like an append or like the rollback of a failed write. Programs that do not repeat the call failed.

## Options

| Option | Outcome |
|---|---|
| Trust the call's number in `/proc/TID/syscall` | Passes the test, but reopens both earlier losses. |
| Also match the descriptor and the offset, refuse `O_DIRECT` and `O_NONBLOCK`, require one writable handle for `ftruncate`, and require that the request is unanswered | **Lost bytes** in the first run of the test with a concurrent `F_SETFL`. |
| Compare the request's bytes with the caller's buffer | Not built. Two equal records match. |
| Admit only cached writes | Not built. The kernel can turn a direct write into a cached one, and the descriptors that meet this case are often direct. |
| The second option, and the thread's kernel stack | Chosen. |

## The loss

A thread's `pwrite` at the kernel's size waits for the owner, and fails. On its way back to user space, the thread runs an io_uring append, because the descriptor has `O_DIRECT` and `O_NONBLOCK`.
The append waits for the inode lock, and meanwhile another thread clears both flags. Its request then has no flags, and `/proc/TID/syscall` still shows the `pwrite` with the same descriptor and offset.
The mount admitted it, and the file had `first,ringnd` instead of `first,secondring`.

`/proc/TID/stack` tells the two states apart: the frame of the system call is gone during task work. The mount requires such a frame. The function names are no stable interface, but a kernel
with other names only gets `EINTR` as before, and fails `test_a_write_at_the_previous_size_gets_no_eintr`.

The stack probably makes the conditions on flags and handles redundant, which would admit `O_DIRECT` calls too. That is argued and not tested, so they stay.

## Remains

`EINTR` for io_uring, AIO, `O_DIRECT`, `O_NONBLOCK`, `sendfile`, `splice` and 32-bit programs, and for an `ftruncate` beside another writable descriptor.

## Test

`test_outdated_size_calls.py`.
