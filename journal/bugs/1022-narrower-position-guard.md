# A narrower guard for positions that io_uring does not advance

## Problem

With `FUSE_ASYNC_DIO`, the kernel does not advance the position of a direct handle after an io_uring call.
`PositionGuard` refuses the next call at that position, from what `/proc` shows of the caller's rings. That
is inexact: an explicit offset can get `ESPIPE` if another ring entry looks alike. It also costs about 20 µs
for each descriptor of the process, on each request.

## First plan, which was wrong

Never guard `O_DIRECT`, because ext4 loses the position too. We ran two io_uring writes of 4 KiB in sequence at offset -1, with
`O_DIRECT`, on ext4 under Linux 7.3:

| File before | Position after each write | Result |
|---|---|---|
| 16 KiB | 0, 0 | The second write replaces the first. |
| Empty | 4096, 8192 | Both are kept. |

ext4 completes an extending direct write synchronously, and so advances the position. A program that writes a new file
that way works on ext4. Without the guard it would silently overwrite its own data here.

## Decision

- The guard skips what ext4 loses too: page-aligned `O_DIRECT` reads, and page-aligned `O_DIRECT` writes inside the file.
  Those are the requests of databases and virtual machines. A write request of 64 KiB or more stays guarded, because it can be the
  first of a call that extends the file. Once a handle has an outdated position, all its requests are guarded.
- A second probe tests descriptors without `O_DIRECT` under `FUSE_ASYNC_DIO`. If their position advances, as the source of
  Linux 6.12 says, the guard skips them. The protocol version 7.41 now decides only if the mount may not use io_uring.

We have not run Linux 6.12. The false `ESPIPE` remains for guarded requests, and keeps its expected-failure test.
