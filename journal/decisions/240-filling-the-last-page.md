# Filling the last page in place

## Problem

The wait of [182](182-readers-of-a-padded-page.md) has timeouts, and kernel seeds such as 45435 still read zeros. The goal
was an exact rule that deletes that wait. We found one for only a part of the cases.

## Options

| Option | Outcome |
|---|---|
| **Evict the page, or else fill it with a cached write of the mount's own** | Chosen while the node has no writable or direct handle. `mprotect` revokes the buffer of a write that is still waiting for the inode lock. |
| **A cached handle for an owning writer beside a cached reader, or without a thread id** | Chosen. Its appends fill the page as on ext4. |
| `NOTIFY_STORE` of the bytes | It raises the size before it copies. |
| Make the page not up to date, so that a `READ` refills it | `fuse_copy_page` clears the whole page for a short reply, so a mapping would see zeros in valid bytes. |
| A store through the mount's own mapping, which needs no inode lock | Not built. It dirties the page, and from memory the iomap writeback of new kernels zeroes bytes beyond the size. |
| Direct readers beside a direct writer, with `DIRECT_IO_ALLOW_MMAP` | The flag is for the whole mount, so a host without the ownership could map a file writable. And on Linux 7.3, `sendfile` of a direct handle cached all three pages of our test file, so it has the race too. |
| Only cached writers | Exact for one host, but slower; see below. |
| A second node for the readers of a direct writer | Not built. It would be exact and fast, but splits `inotify`, shows the writer's path as deleted, and cannot serve an open without a lookup. |
| Hold the inode lock while the padded page is cached | A writer that has the lock first waits for that page's `READ`, which must then fail. A mapped page would block writers for good. |

Seconds for new files, on tmpfs and a busy machine, alternated:

| Writes | Direct | Cached |
|---|---|---|
| 200 of 1 MiB | 0.16, 0.15 | 0.23, 0.20 |
| 2,000 of 100 kB | 0.24, 0.22 | 0.56, 0.57 |
| 20,000 of 100 bytes | 1.46, 1.98 | 1.84, 2.12 |

## Why the wait stays

Take `tail -f` on a host whose appender has yielded. The next append starts at an outdated size. A direct one drops the
padded page before its request, since Linux 6.6. A cached one copies its bytes to the wrong offset of that page, and holds
both the page and the inode lock until the reply. So the page can be neither evicted nor filled, and any successful reply
raises the size. The only exact answer is an error at each turn, and shells do not repeat a failed write.

The wait no longer has a timeout while `/proc` shows the reader as runnable.

## What went wrong on the way

- We assumed that no page exists beyond the kernel's size, and left the new last page alone. But a read from before a
  truncation had cached a page of zeros there, which then stayed for good. One of 1,200 seeds found it.
- An open for writing invalidated the padded page in advance, which undid the gain of its cached mode.

## Results

Seeds with a wrong byte, in a temporary simulator that ran one workload with frequent preemptions of up to 2.5 s:

| Workload | Before | After |
|---|---|---|
| Appends, where each host has writers | 7 of 1,200 | 4 of 1,200 |
| Pages | 1 of 1,200 | 1 of 2,400 |

So the gap remains for hosts that write too. One of those seeds read a misplaced append's bytes instead of zeros.
Of 4,000 unmodified kernel seeds, one read zeros, and six had a call of 0.8 to 1.1 s.
