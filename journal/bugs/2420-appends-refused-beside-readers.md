# Plain appends got EINTR beside readers, before Linux 7.3

**Found by** an independent tester (a model) of the fix of [2120](2120-reader-sleeping-on-a-writes-page.md), which caused it. On Linux 6.1, with two appenders and three readers on one host and an appender on another,
32 of 267 appends got `EINTR`. We repeated that with 14 of 120.

## Causes

A log of each `GETXATTR`, `READ`, `WRITE` and drop showed two, and the simulator a third.

1. **The second appender.** In all five traced refusals, a second local appender had waited for the inode lock behind a misplaced append. It took an outdated offset too, and sent no `GETXATTR`, because the kernel
   discards all attributes during an extending write. Readers had been admitted while the first append awaited the ownership. The probe cannot tell a reader that waits for another's delayed `READ` from one that waits for the write.
2. **A killed writer.** Its `FLUSH` drops all pages. That drop overlapped another process's write, which then might have been missing from the page that a reader had read again. This needs no second host.
3. **A lower bound taken for the size** (kernel seed 264). The write was within the kernel's size, but the mount had no proof of that size when it arrived.

## Fix

| Option | Result |
|---|---|
| Delay readers until the size is corrected | Not built. A `splice` of a cached page sends no request, so the error would only become rarer. |
| Make each write send `GETXATTR`, and drop the last page then | Not built. A delayed `READ` of that page holds the lock that the write needs. |
| Correct the reader's page through a mapping, and raise the size in steps | Not built. A fault reaches a page only once the size exposes one of its bytes. |
| **Give a write-only appender a direct descriptor, also beside readers** | Chosen. A direct write locks no page, so no reader sleeps on it, and no rule can refuse it. |

[2121](../decisions/2121-readers-that-sleep-on-a-writes-page.md) had rejected the last option for its scans of all threads. They are needed only if a reader has cached the last page since the previous append.
The readers beside such an appender are untracked, because a `splice` by an unknown thread was exact beside the cached appender, and must stay so.

For writers that stay cached, the drop of cause 2 now takes the inode lock, and the mount reads the kernel's size before it refuses a write.

## Results

On Linux 6.1 under emulation, on a busy machine. No read had a wrong byte.

| Load | Failed appends before | After |
|---|---|---|
| Two local appenders and a remote one, beside `pread`, `sendfile` and `splice` | 14 of 120 | 0 of 396 |
| `O_RDWR` appenders on one host, of which one is killed repeatedly | 9 of 722 | 5 of over 30,000 |

## Cost

On Linux 7.3 with the old kernels' rules (`setarch --uname-2.6`), on a busy machine with about 900 threads, in three alternating runs. The appender opens after a `tail -f`, and writes lines of 100 bytes.

| | Before | After |
|---|---|---|
| Median time of one of nine appends a second | 0.37 to 0.38 ms | 0.48 to 0.59 ms |
| Appends a second without a pause | 34,600; 12,400; 11,000 | 16,800; 6,400; 9,700 |

Without a reader nothing has changed. The first append after each read of the last page waits for a scan. The median hides that, because `tail` polls once a second; earlier measurements gave a scan 5 to 30 ms.

Such an appender also has the limit of each direct descriptor: it [detaches a pinned page](2421-sole-writer-detaches-a-pinned-page.md) of a mapping whose descriptor opens after it. An appender that opened before the readers had that limit already.

## Open

Cause 1 remains for an appender that is cached and takes turns with another host. That is a write-only one that opened while its host had the file open with `O_RDWR`, whose mapping a direct write could harm. It can also be an
`O_RDWR` appender that has used a lock, and then writes without one. A waiting write that is killed still drops its pages without the inode lock.

In one of about 70 rounds with kills, a killed appender had not ended after 60 s. The emulator was starved at that time, by a load average near 200. The other rounds did not repeat that, and its cause is not known.

**Tests.** `test_appends_beside_readers_get_no_eintr[plain]`; its case `cached` is an expected failure. `FileUpdaterTest.WriteWithinTheKernelsSizeIsNotRefused` and `DropOfAWithdrawnWriteTakesTheInodeLock`.
