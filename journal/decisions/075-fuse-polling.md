# Polling, and the speed of one writer

## Problem

A program waits for each FUSE request, and each costs two wakeups of about 35 µs on the test machine.
For one stream of 1 MiB writes, a filesystem that discards the data reaches 3.5 to 4.3 GB/s. hivefs reached
1.6 with duplicate data. Half of its main thread's time was the kernel's page-by-page copy in `readv`.

## Polling

The first version spun on the device for 100 µs after each request. On a saturated machine that made open, read
and close slower, 60 to 98 µs against 43. It also kept the loop from seeing disk completions. Now the loop polls
all of its descriptors, for 150 µs after a reply or 400 µs after a sync request. It does so only while
requests have been arriving within that time and a quarter of the processors are idle. So a busy render host
does not poll.

Three alternating runs on an idle machine, with the cluster on tmpfs. Medians in µs, lowest to highest run:

| | No polling | Polling |
|---|---|---|
| 4 KiB write | 72 to 90 | 29 to 32 |
| 4 KiB write and fsync | 271 to 284 | 209 to 234 |
| Open, read, close | 150 to 179 | 48 to 65 |

## The receive buffer

Each large write lands in a new buffer, which a worker on another core has last read. The same runs, one stream of
duplicates, committed GB/s (commit fa1738a has all variants and the script):

| Buffer | Polling | Runs |
|---|---|---|
| Cold | None | 2.14, 1.92, 2.04 |
| Cold | 150 µs | 2.15, 1.85, 2.33 |
| Cold | 600 µs | 2.01, 2.23, 2.09 |
| `prefetchw` after the previous reply | 600 µs | 2.41, 2.31, 2.11 |
| **`memset` after the previous reply** | 600 µs | 2.26, 2.29, 2.35 |
| One hot buffer, copied out with non-temporal stores | 600 µs | 2.34, 1.92, 2.11 |

We expected the cold destination to explain most of the gap to the discarding filesystem. It explains about 10%.
`memset` is portable, and the main thread's CPU time per MiB did not measurably change with it. A longer polling
window gains nothing, so it stays at 150 µs; that exact combination was not part of these runs.

The rest is serial by construction: the kernel sends one synchronous write of at most 1 MiB at a time, and the
writer generates its next block only after the reply.
