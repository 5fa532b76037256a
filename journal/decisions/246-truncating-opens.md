# Truncating an open file only under the inode lock

## Problem

Three of 10,000 kernel seeds gave a reader `ESTALE` after 7 to 10 s. In each, an open with `O_TRUNC` emptied the file
while a truncation or an extending write held the inode lock. That holder waited for a page. The page's `READ` waited
for a lower size, which the kernel refuses until the holder returns.

The open did take the lock first ([182](182-readers-of-a-padded-page.md)), but before its wait for the ownership. So it
skipped the lock if the file had no handle yet (30305, 32368). It also needed timeouts of 500 ms, since both it and the
holder could be waiting for another host (37861).

The timeout gave a wrong result on a real kernel too. A throttled write call of many requests was truncated in its
middle, which left zeros followed by the rest of its bytes.

## Options

| Option | Outcome |
|---|---|
| No `FUSE_ATOMIC_O_TRUNC`, so that the kernel sends a `SETATTR` under its lock | Not built. The open could not tell that it must wait for the ownership, and would first update pages that are about to go. |
| Answer such a `READ` with an error at once | In 30305 the first error came after 5 s, and the reader locked the page again before the holder. |
| **Acquire the ownership, then the lock, and then truncate** | Chosen. No holder waits for another owner by then, so the wait needs no timeout. |

Nine stalls of 0.8 to 1.1 s in file workloads were traced too. Each was a chain of writes that waited up to 250 ms each
for a hidden reader, while another host waited for the ownership.
