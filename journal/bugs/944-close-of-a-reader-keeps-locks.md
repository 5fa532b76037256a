# The close of a read-only descriptor keeps the locks of other descriptors (open)

**Found by** an independent tester (a model). Another host has a file open for writing. A process opens it for writing and then for reading, takes an `fcntl` lock through the first descriptor,
and closes the second. The lock stays until the first is unlocked or closed.

**Cause.** That read-only descriptor has `FOPEN_NOFLUSH`, so no request names the closing process. The flag is needed because a `close` on Linux 6.1 takes the inode lock, which a write holds while it awaits the ownership.

| Attempt | Outcome |
|---|---|
| Never set the flag | Built. On Linux 6.1, a reader's `close` beside such a write blocked for 13 s instead of 0.3 ms, until the write failed with `EBUSY`. On Linux 7.3 it took 1 ms. |
| Set it only before Linux 6.16 | Not built. It leaves the bug on Debian's kernel. A later kernel's `close` still awaits writebacks, which can await the ownership too. |
| End the locks at `RELEASE` | Not built. That request names no process, and can arrive after the process has taken a new lock, which would then end silently. |

**Test.** `test_the_close_of_a_reader_ends_the_lock_of_another_descriptor` is expected to fail.
