# Zeros that nobody wrote

## Problem

Journal 100 ended with 1 of 3,141 reads returning zeros during another host's truncations, and with the
excuse that ext4 does it too. A stronger program (four readers with random ranges, `DONTNEED`, a `stat`
loop, five sizes up to 3 MB) got **162 of 7,282**. Many began at offset 0 or covered 100 KB, which the
page cache's own race cannot do. All figures are from a shared 32-core machine at a load of 40 to 140.

Reading Linux 6.12.124 and mainline gave four causes.

| Cause | Kernel code | Remedy |
|---|---|---|
| A short reply is padded, and lowers the size only if nothing touched the inode since the request. Our own invalidations do. | `fuse_read_update_size` | `ReadPages` delays the reply until `statx` shows the lower size |
| Lowering the size zeroes the rest of the last page, under a reader that has the old size | `truncate_inode_partial_folio` | Drop that page first, and delay all reads meanwhile. Also before the reply to this host's truncation. |
| The thread that applies any new size does that zeroing later, perhaps after the file has grown again | `fuse_change_attributes_i` | Applications' replies are discarded until the size is current. Only our thread lowers it, and a raise waits for that thread. |
| A read takes its pages, and then the size | `filemap_read` | See below |

An open with `O_TRUNC` on the reader's own host had the first cause too: 5 of 37,752 reads.

## Lowering the size under locked pages

A delayed read keeps its pages locked. So the invalidation and the reply that lowers the size both block
on it, the latter just after it has set the size. One thread therefore sends a forced `statx` on an `O_PATH`
descriptor, and a second polls the cached size on it. The update lowers the size whenever one of its steps
blocks while reads are delayed.

| Rejected | Why |
|---|---|
| Fail the read and let the kernel repeat it | Only readahead is repeated. The synchronous read gives `EIO` or `SIGBUS`. |
| Serve the removed bytes | The host may not have the old map, nor the hive the chunks |
| Lower to a page boundary, then raise | A reader would see a size that never existed |
| Lower with a lookup, as before | It blocks under the root's lock, so one create there would stall the polling lookup |

Two mistakes: a delayed read started an update, for which this host's own truncation then waited 2 s, and
the new test needed over a minute instead of 3 s. And a shrink followed by a growth left the kernel's older
size, which Linux 7.3 then reported; the audit found that one.

## Zeros after an append

An existing test then failed twice: a reader beside an appender got zeros from the old end to the end of its
page. The code before this work did too, in 2 of 360,000 reads.

1. We blamed late zeroing by a reply that overtakes a direct write, and made the kernel discard those. The
   race is real, but the zeros stayed, and a profile of the readers had no sample in `truncate_pagecache`.
2. We blamed preemption between the page lookup and `i_size_read`. Readers that shared a core with a busy
   thread got no zeros: this kernel runs with `preempt=none`. Disabling readahead gave none either.
3. The profile did show many synchronous `read_folio` calls, because our size store leaves an empty page.
   After one, `filemap_read_folio` waits for the page's lock again and does not check its mapping. If our
   invalidation has taken that lock, the reader sleeps with a dropped page while we raise the size.

The third is inferred from the source, not traced. `ReaderTracker` covers it and the second: before a raise,
each runnable thread that may be reading the end must have run. It learns of them from short reads, and from
the `GETATTR` before a read beyond the size. So a file's attributes are not cached for 60 s after its size
changed under a cached descriptor. That costs one request per `stat` or read at the end of such a file. With
four spinning readers, appends were about a third slower (two runs, not alternated).

Filling the page in place was rejected: `fuse_notify_store` raises the size before it copies.

## Result

| Reads with zeros | Before | After |
|---|---|---|
| Another host truncates and rewrites | 162 of 7,282 | 0 of 929,376, during 462,683 truncations; 364,904 reads overlapped one |
| The same host does | 5 of 575,691 | 0 of 2,636,254, during 44,457 |
| The same host appends (`ReaderTracker` alone) | 13 during 309,405 appends | 0 during 689,244 |

Nine tenths of the first row's later reads come from runs with pauses of up to 30 ms between changes. Without pauses,
commits slowed over minutes, until a read waited 1.5 s, and once 5 s. The nodes were then busy in RocksDB's iterator,
probably over deleted keys. That is not diagnosed.

## What remains

- Threads that truncate and read through one sole descriptor have ext4's race. Dropping the page there would
  add 100 ms to each truncation of a dirty mapping, whose writeback waits for the reply.
- The waits for locked pages (100 ms) and for readers (1 s) are bounded.
- On a fully preemptible kernel, a reader is unknown at a file's first growth. It would have to lose its
  processor within a few instructions and stay without it for the whole update.
