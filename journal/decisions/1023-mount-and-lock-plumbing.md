# One way to mount, one reader of mount tables, and checked mutexes

## Mounting

A first mount went through libfuse, which can fall back to `fusermount3`. The replacement of a dead mount used `fsmount`
and `move_mount`. Every mount now has `CAP_SYS_ADMIN` (journal 1020), so both use the second way. That deleted the option
string for libfuse, a remount for `nosymfollow`, and one of two ways to unmount. `fsconfig` accepts 255 bytes, so a longer
source name is truncated in `/proc/mounts`. The package tests (fstab, systemd) pass on Linux 6.1.

libmount replaced three parsers of `mountinfo`. The code is about as long as before, because each user needed few fields.

## Mutexes

libstdc++'s `std::mutex` has no annotations, so `ABSL_GUARDED_BY` alone checks nothing. `absl::Mutex` has them, but
would change the locking of the event loops' hot paths. `base/mutex.h` therefore wraps `std::mutex`.

The first attempt enabled the warning with `#pragma clang diagnostic error` in that header, to keep the compiler cache
valid. The build passed without one error, and so did a deliberate violation: Clang 19 runs the analysis only if the
flag is on its command line. With `-Wthread-safety` it reported 27 accesses in six classes. None was a race. They were helpers
whose lock only a comment named, a lambda, and code that runs before the object is shared or after it has stopped.

## Size

`fuse/` and `client/kernel/` had 13,502 lines, and were expected to shrink by 500 through the refusal of hidden callers. After
that refusal, the fixes and the split into classes they have 14,298, or 9,849 instead of 9,545 without comments, blank lines,
includes and namespace lines. The start-up checks and the refusal added 178 lines. The split added a header, a constructor and
includes for each class. The deletions were smaller than planned, because io_uring workers and 32-bit programs still need
the cautious answers.
