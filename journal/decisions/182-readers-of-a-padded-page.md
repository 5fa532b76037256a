# Waiting for the readers of a padded page

## Problem

The simulator's kernel read zeros in 12 of 1,237 seeds. `filemap_read` takes its pages and then the size. If the
padded last page is dropped in between and the size rises, the call copies the padding.

## Why no exact rule exists

Take a descriptor whose last request was the `GETATTR` of a read beyond the size. Either the call has returned and the
thread is idle, or the thread is preempted with the page. FUSE shows the same messages in both cases, for any length of
time. An eviction tells them apart only if the page is still cached and unmapped. Since Linux 6.6 a direct write drops
it before its request. So the mount must block growth until the descriptor is closed, or assume a bound.

A refused cached write is alike. `fuse_fill_write_pages` copies into an up-to-date page and unlocks it before the
request exists, and a reader of that page sends none. Only direct I/O for every writable descriptor hides those bytes.

## Options

| Option | Outcome |
|---|---|
| Never mix direct writers and cached readers | Not built. A reader beside any `O_WRONLY` descriptor would lose shared mappings, and a writer without the ownership would show refused bytes. Mapped pages stay unproven. |
| Never raise the size of a node with such a page | Not built. Each database that maps its file would get `ESTALE`. |
| A longer eviction | Not built. It costs its timeout for each mapped page, and misses the kernel's own drops. |
| **Track each read call, and wait for those that overlap an unproven drop** | Chosen. `/proc` only shortens the wait. No zeros in 2,000 seeds, whose preemptions last up to 2.5 s. Two with hidden threads stall for 0.9 s, and one gets `ESTALE`. |

## What went wrong on the way

- A reader that waited for a page which the write had locked counted as reading, so both waited 4 s. `wchan` shows that.
- The padded page was forgotten at the last close, although it stayed cached for the next reader.
- A `READ` reply padded the page during a removal that had started without one.
- We guessed that a call from before the tracking would need two preemptions to be missed. Waiting for earlier pages
  replaces the first. Every request now counts, and so does the descriptor's opener.

## Two other findings

An open with `O_TRUNC` emptied the file while a write or truncation held the inode lock and waited for a page. That
page's `READ` waited for the holder's reply to be applied: a stall of 7 s, then `ESTALE`. The open now takes the
lock before it truncates.

A mapping read a page between a direct write's drop and its application, and stored to other bytes of it. The
writeback reverted the confirmed write. Such a `READ` now waits for the write.
