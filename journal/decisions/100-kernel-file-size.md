# Setting the kernel's file size

## Problem

The kernel ends reads and starts appends at `i_size`. The host relied on replies with attributes to
set it. New tests showed four wrong results on the old code within seconds:

| Result | Cause in `fs/fuse` (Linux 6.1.197 and mainline) |
|---|---|
| Position 301 after an append that ended at 302, under a lock | `generic_write_checks` takes `i_size`, and nothing refreshes it |
| A read returned an append's bytes at the old end | `fuse_fill_write_pages` copies before the request, and a reader's `GETATTR` raised the size meanwhile |
| **A read returned zeros that nobody wrote** (not known before) | `fuse_change_attributes` raises the size first and drops the zero-padded last page afterwards |
| `RWF_NOAPPEND` appended | `fuse_write_flags` sends the descriptor's flags, not the call's |

The early end of file has the same root: `fuse_change_attributes` discards a reply after any
invalidation, write or other reply that overlapped its request.

## Decision

When the host learns of a new size of an open file, it updates the kernel itself, before it answers
an open, a lock or a `GETATTR`. Until then it makes the kernel discard replies.

1. If a cached writable handle exists, it takes the kernel's inode lock: a thread calls `removexattr`
   on the mount, and the host does the rest inside that request. No write is then in progress.
2. It drops the pages.
3. It raises the size with `NOTIFY_STORE`, which the kernel never discards.
4. If the file has shrunk, a thread looks the inode up until `statx` shows the size. Nothing but a
   reply lowers it.

We first did this only for other hosts' writes. The history test then found zeros again: a direct write
on the reader's own host also changes the size before the kernel knows, and a concurrent reply carried
it there early. Such a write now counts as a size change too, if a cached handle exists.

The threads reach an inode through a 256-byte name, which no entry can have.

The notifier's limit of 64 threads is gone. Each blocked notification waits for the request of a
different application thread, so their number is bounded anyway. Idle threads now end after 2 s.

## Options

| Option | Outcome |
|---|---|
| An empty store | No effect: `fuse_write_update_attr` needs `written > 0` |
| A store of the true last byte | Needs a chunk read, and overwrites that byte of a dirty mapped page or a concurrent write |
| **A store whose source address is null** | Chosen. `fuse_notify_store` sets the size before the copy, which fails with `EFAULT` |
| Direct I/O for every append descriptor | No shared mappings, and no help for `fcntl(O_APPEND)`, the position or the zeros |
| `DIRECT_IO_ALLOW_MMAP` | Is per mount, so a host without the ownership could dirty pages |
| Lookups alone, for both directions | Discarded throughout a stream of appends, and depends on the mount point's path |
| `NOTIFY_INVAL_ENTRY` on the file as the inode lock | Waits for the lock on 6.1, but does not hold it |

## What the kernel makes impossible

A write that itself has to acquire the ownership has its offset before any request. The new position
is that offset plus the reply's count, and a count above the length is `EIO` (`fuse_send_write`). A
reply cannot restart the call, because `fuse_dev_do_write` rejects errors of -512 and below. A count of
0 would make stdio repeat the write, and other programs lose it. So the choice is between a low
position and an error for a write that can be stored correctly. We store it: most appenders never ask
for the position, and none retries. An open with `O_APPEND` now waits for a briefly held ownership, so
that open, append, close is exact without a lock.

A request does not say whether its caller holds the inode lock, and `lseek(SEEK_END)` does. So step 1
gives up after 250 ms. That delays only a descriptor that has yielded and seeks without a lock.

While a truncation waits for another host, `FUSE_I_SIZE_UNSTABLE` makes the kernel ignore every lower
size, also that of a short read. A test read 20,000 bytes from a file of 5,000. After 32 discarded
lookups the host now opens the file with direct I/O, and fails cached reads of its end.

We assumed that a failed write leaves nothing behind, since `fuse_send_write_pages` clears the page's
up-to-date flag. On Linux 7.3 a mapping and a new descriptor both still read the refused bytes. The host
now drops those pages after an error, and once a write has waited 20 ms for the ownership.

## A host's own truncation

The history test read 5,056 bytes from a file that its own host had just truncated to 730. The host had
applied the truncation and was syncing it, so a read was short, and the kernel padded it to its old
size. Such a read now waits until `statx` shows the new size. The kernel sets that before it locks pages.

The same test rarely got an old size from a `stat` during its own host's truncation. We first blamed
the lockless `stat` in the instant when `fuse_do_setattr` applies its reply. 71,000 contended truncations
did not reproduce that, and a case that lasted 330 ms refuted it. A slow link on the other host
reproduces it every time: the `GETATTR` is sent, and `stat` returns its new modify time with the old
size. Linux 7.3 does so for a higher size and not for a lower one; we did not find its source for this.
A `GETATTR` now raises the kernel's size first even if the file is not open.

## Open at the time (closed in journals 104 and 105)

While another host truncated and rewrote a file 4,496 times in 6 s, 1 of 3,141 reads held zeros. The
cause is not established. `fuse_read_update_size` ignores a short read that overlaps an invalidation,
and `truncate_pagecache` zeroes a page that a reader may already be copying.

On local ext4, with one process that alternated `ftruncate` and `pwrite`, 22 of 1,309,273 reads held
zeros. So the page cache alone can cause it. That rate is 20 times lower, from a different program, so it
does not rule out a second cause in FUSE or the host.
