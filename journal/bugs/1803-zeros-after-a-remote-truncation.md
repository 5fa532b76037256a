# A read returned zeros after another host had truncated and rewritten the file

`simulator --kind=kernel --seed=134` failed with "block 1 of /kernel0/file has zeros that nobody wrote". The seed came into the fixed range when other changes re-rolled the seeds; the code of
page coherence had not changed. No real kernel has shown it.

| Time, s | Event; the reader's host models Linux 6.12 |
|---|---|
| 62.473 | Another host truncates the file. The mount learns the size 1,024, and starts to lower the kernel's size. By 62.509 the file has 10 KiB again. |
| 62.690649 | The mount has dropped the pages. A thread that reads bytes 1,024 to 2,048 sends a `READ` of the first page, which waits for the lower size. |
| 62.691481 | The mount's own `LOOKUP` sets the size 1,024. Its thread then waits for the lock of the first page. |
| 62.692961 | A second `LOOKUP` observes the size 1,024. |
| 62.692983 | The `READ` is answered with a **full** page of the new version. The reader takes that page. The first `LOOKUP` zeroes it from 1,024 on, and drops it. |
| 62.693026 | The size rises to 10,240, without a wait. |
| 62.715 | The reader compares its offset with the size, and copies the zeros. |

## Cause

Growth waits for the readers of a dropped page only if that page had padding, and the mount inferred padding from a short `READ` reply alone. Here the kernel itself padded a full reply.
The model is right: in Linux 6.12.124, `fuse_change_attributes_i` sets the size and then calls `truncate_pagecache`, which locks the partial page and zeroes its end
(`truncate_inode_partial_folio`), and `filemap_read` reads the size after it has taken the page.

The first guess, that the probe had taken a reader sleeping on the page's lock for one that had left its call, was wrong. No probe ran at all.

## Fix

A `READ` reply that overlaps any truncation of pages by the kernel, after a `LOOKUP` or a `SETATTR`, sets `has_truncated_reply`. The next growth then waits for all readers, whatever the
length of the reply. This replaces the special case for short replies, which recorded the drop at the reply, although the kernel drops the page later.

| Option | Why not |
|---|---|
| Delay the `READ` until the truncation has ended | The truncation waits for that page's lock. |
| Do not lower the size if the file has grown back | The growth can also arrive after the reply to the `LOOKUP`. |
| Delete the tracking of padding, and wait for all readers after every drop | Each direct write beside an untracked reader would scan all threads, at 5 to 30 ms. |

`FileUpdaterTest.GrowthWaitsForTheReaderOfAPageThatALowerSizeHasPadded` fails without the fix.
