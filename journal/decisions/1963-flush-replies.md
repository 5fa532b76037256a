# A spinning thread for the replies to `FLUSH`

## Problem

A cached open takes three requests, and two of the replies wake the caller. `open-16` reached 22,000 a second on 32 idle cores, but 32,000 and more on four busy ones, where a wakeup needs no interrupt.
A sleeping thread for those replies had gained 8% on idle cores, and lost 20% on busy ones ([1362](1362-cached-writers.md)).

## Decision

While the loop polls and callers alternate, it passes each successful `FLUSH` reply to a spinning thread, through one atomic word. If that word is taken or the thread sleeps, the loop writes the reply itself.
A busy host does not poll, and so is unchanged. `OPEN` replies stay on the loop, since we did not examine their order with notifications.

| 32 idle EPYC cores, Linux 6.18, alternating | `open-16`, opens/s | Host CPU µs for each |
|---|---|---|
| Before | 20,544, 21,896 | 57, 53 |
| After | 24,284, 25,533 | 86, 83 |

The target is 26,600.

## Beside bulk writers

`open-beside-writers` gave 4,374 before and 4,122 after, in one run each; the second also had shorter slices of callbacks. Its target of 17,800 is 87% of the rate on an idle mount. But requests are dispatched in the kernel's order, so each waits
for the copies of the writes before it, which take 140 µs or more. Reaching the target would need a dispatch out of order.
