# The main job where the sole writer stays cached

## Problem

The benchmark machines run Linux 6.18, which loses the position of a direct descriptor under io_uring ([310](../bugs/310-file-position-of-io-uring.md)). So the sole writer stays cached there,
and [1360](1360-untracked-readers.md) does not help the main job. Medians of three alternating runs on 32 idle cores, with 3 GiB for each stream, against f91fa960.
The second column includes other changes of that time.

| Row | Before | After 1360 and [1361](1361-reading-writes-on-threads.md) |
|---|---|---|
| `write-0`, `write-80`, `write-100`, GB/s | 2.06, 4.12, 5.09 | 2.15, 4.12, 4.77 |
| `stream-100`, GB/s | 1.52 | 1.40 |
| `mount-100`: 16 writers, GB/s | 3.10 | 4.25 |
| `open-1`, `open-16`, opens/s | 9,400; 8,300 | 17,900; 21,800 |
| `open-beside-writers`, opens/s; median and p99 in ms | 2,160; 0.11, 5.7 | 3,930; 0.06, 2.9 |

We did not find why the lone stream was 8% slower.

## The limit

A lone cached write of 1 MiB takes about 700 µs, in series: the caller uses 410 µs of CPU time, mostly to fill new pages, the mount's read copies for about 160 µs, and each side
waits for a wakeup. Only a tenth of the time is in writes above 1 ms, so neither the throttle nor the hashing limits the stream. Without any wakeup or handler it would reach
1.8 GB/s. Twice the old rate needs a direct descriptor.

## Options

| Option | Result |
|---|---|
| **Poll for 900 µs after a large write** | `stream-100` rose from 1.43 to 1.60 GB/s, and `write-80` from 4.1, 3.9 and once 1.1 to 4.3, 4.2 and 3.9. The mount's CPU time rose by 0.2 s a GB. It polls only while a quarter of the processors are idle. |
| The caller drops its pages every 16 MiB, so that it reuses warm ones | The median write stayed near 680 µs. |
| A direct descriptor behind `PositionGuard` | Not built. The guard refuses a second io_uring call, but cannot see an `lseek` from the lost position, and programs that work today would get `ESPIPE`. |
| Splice the request, reply, and then copy | Not built. The caller could overwrite the pages before the copy. |
| Send `FLUSH` replies from another thread, four for each wakeup | `open-16` rose from 22,300 to 24,200 on idle cores, and fell from 51,000 to 41,000 on 4 busy ones. Dropped; it is in the commit "Try batched FLUSH replies and polling after large writes". |
