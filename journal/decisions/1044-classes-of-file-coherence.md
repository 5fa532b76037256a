# `FileCoherence` becomes a class for each concern

## Problem

`FileCoherence` had about 80 methods in six files, and each could reach all state. The calls before a reply had an order that only comments stated.

## Decision

Each concern is a class in `fuse/files/`, and `FileReply` performs the steps of a reply. The steps whose order matters are private, and `FileReply` is their friend.

| Where a class keeps its state for one file | Outcome |
|---|---|
| In a map of its own, by node id | Chosen for flags that a running task owns. |
| In such a map for all state | Rejected. The state ends when the last handle, request or action releases the inode, so each class would need a callback for that, and a write would need several lookups. |
| In a private member of `KernelFileInode` with that class as its friend | Chosen. The compiler enforces the ownership. |

The counters of writes and the state of page fills stay public, because `FileUpdater` and several classes wait on them.

## What did not become unreachable

Since the mount refuses callers that it cannot see, it needs no direct handles for them, no answer to `POLL`, and no timeout in the wait for a reader. A failed probe of a reader is now repeated.

We expected to delete the paths for an unreachable node too, with `JobMonitor`. They stay: a call on an own node still fails for a retired node, under a write lease, and without free descriptors.

## Cost

The split adds about 480 lines of headers and constructors, which is more than the deletions removed.
