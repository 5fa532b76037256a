# The bytes of failed cached writes

## Problem

The kernel copies a cached write into its pages before the request ([105](105-appends-and-refused-writes.md)). Those
bytes could become the file's data in two ways.

| Case | Fix |
|---|---|
| A write waits for the ownership, and the mount drops its pages. That writes back a dirty mapped page, with the write's bytes. The write is then cancelled, and the writeback succeeds. | A writeback that overlaps a cached write waits for its outcome, omits its bytes if it fails, and makes `msync` fail. |
| The caller is killed while its request is unread ([184](184-killed-writes-without-a-request.md)). The page stays mapped, and a later store writes it back. | The `FLUSH` of a cached writer drops the pages, unless `/proc` shows that its thread is alive. |

The second case reproduces on Linux 6.1, but not on 7.3.

Our first version of that drop probed the last page with `mincore`, and deadlocked the mount. `munmap` waits for the file's
writeback under the process's memory lock, and the main loop needed that lock before it could answer.

## What remains, and the options against it

A reader on the same host still sees the bytes during the call.

| Option | Why not |
|---|---|
| Direct I/O for each writer | Before Linux 6.6 it cannot be mapped shared. Since then it drops the padded page ([240](240-filling-the-last-page.md)). |
| Accept each write that has been copied | Two hosts with range locks would deadlock, and a full pool would block instead of giving `ENOSPC`. |
| Refuse before the copy: claim a `security.capability`, and fail its `REMOVEXATTR` | Not built. The kernel asks only after an attribute reply, so it would not cover `ENOSPC`. It ignores the error of a killed caller's `GETXATTR`. |
