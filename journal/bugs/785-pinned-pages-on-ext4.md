# The lost direct read into a mapping cannot be reported (open)

**Found by** a developer (a model); see [660](660-drops-of-pinned-pages.md). We built no fix.

**What ext4 shares.** We ran the read of `test_pinned_pages.py` into the first page of a mapped file on ext4, on Linux 7.3:

| During the read | ext4 | hivefs, from 660 |
|---|---|---|
| An `O_DIRECT` write to another part of that page | Loses the bytes, and `msync` succeeds | The same |
| A truncation that shrinks or extends the file, and keeps that page | Keeps them | Loses them |
| A hole that is punched in another part of that page | Keeps them | Loses them |

So only the first row is no bug of ours.

**Why the mount cannot tell.** In `mm/truncate.c`, `invalidate_inode_pages2` removes a page whatever its reference count. The drop therefore has the same result and the same requests with a pin as without one.
The read then fills a page that belongs to no file, and so causes no writeback. `POSIX_FADV_DONTNEED` does respect the count, but it skips each mapped page too.
The only trace is the writeback of a dirty page, which an ordinary store leaves as well. Failing `msync` on that evidence would fail each program that stores, calls `ftruncate` and syncs.

**What is left to try.** The mount could give the kernel the new size before it answers each truncation, as it does for growth from a page boundary. The kernel accepts no lower size during that call, so this would cover only growth.
