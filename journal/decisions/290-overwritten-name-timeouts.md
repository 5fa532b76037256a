# A caller that keeps its own names uncached

## Problem

On oversubscribed cores, 1,000 `stat` calls from outside the mount's PID namespace slept 1,078 times. We suspected a delay of the thread that repeats
their lookups. That would give several requests for each early call, and none later. Instead each call slept about once, to the end.

The caller's reply has a timeout of 0. If the kernel applies it after the reply to the mount's thread, it overwrites the granted timeout. Each such lookup
started the next race, and the scheduler kept the order.

## Change

A lookup of a name that already has a grant shows such an overwrite. The mount then invalidates the directory, whose `GETATTR` waits up to 10 ms for its thread.
A wait in the `LOOKUP` would not help, since that reply would always be the later one.

Sixty paths, 1,000 calls each, beside six busy loops on two cores of a busy machine. One run each.

| | Paths with over 1,000 sleeps | Most sleeps |
|---|---|---|
| Before | 26 | 1,075 |
| Waiting after an overwrite | 0 | 294 |
| And after eight lookups during one of the mount's | 0 | 91 |
