# 062: A black-box audit on real mounts

## Problem

The simulator has no kernel, no RocksDB, no TLS and no threads. The promises must also be checked
where applications meet them, by code that knows only the documentation.

## Decision

Workers record each call before it starts and after it returns, outside the filesystem. All their
work reduces to two models, which keeps the checker near a hundred lines:

- A **register** is a block of a file, a name that is published by rename, or the whole state of a
  small directory. A read must return a written value that no visible write has superseded.
- A **log** is a file to which every host appends. Its final content orders all appends, so a lost,
  repeated or interleaved record shows directly. Overwrites alone would hide a lost write behind
  the next one.

Content describes itself: a block is derived from its id, so any other bytes were never written.
The checker derives from the recorded faults whether a promise applies. A fault of a node excuses no
stale read, except a partition, which also cuts hosts off from that node.

## What failed

- One worker per host confirmed only 906 writes during 60 power cuts. After each cut the survivors
  waited for the dead host's shared files, so most cuts hit idle hosts. With one worker per kind of
  operation, 301 cuts saw 33,979 confirmed writes, 7.5 times as many per cut.
- Starting a worker with the mount as its working directory blocked the fault schedule while the
  nodes were down, and so kept them down. The worker now changes directory itself.
- pytest's timeout signal cannot interrupt a request that a mount has received. A watchdog thread
  kills the test's own cluster instead, which fails the blocked call.
