# Salvage in a running mount, and exports that are right or marked

## Problem

[084](084-journal-salvage.md) salvaged only at mount. An evicted host therefore failed every write until
someone remounted it, and still read its own lost changes. Any error of an export failed the mount, at
every attempt. Some exports were wrong.

## Continuing without a remount

| Option | Result |
|---|---|
| Destroy the `Filesystem`, and start another under the same FUSE session | Cancels requests in progress, and loses the kernel's cache state and all read-only descriptors. |
| Reset the pipeline in place | A wait that began before the reset could take the new watermark for its own. |
| Replace the `PushSession`, and keep the failed one | Built. Every older task sees a permanent error. Each eviction leaks one empty session. |

The new session exists from the start of the salvage and registers at its end, so changes wait where they
already waited for a registration. The salvage first starts a new mount epoch. A repeated registration
would omit what the running mount had acquired, which matters while only some shards have evicted it.

For the lost inodes we first planned to detach them from the cache, so that old descriptors would fail by
themselves. That splits the state of the kernel's pages between two objects. A loss is now treated as a
rewrite by another host, and the descriptors get a flag.

A job that survives the eviction is a new hazard: its `close` has succeeded, and its `rename` would publish
the last committed version. That rename, and the next drain, fail once, as a write-back error does on Linux.
An idle host learns of its eviction from any lease grant; repeating a fenced request instead could execute it twice.

## Wrong exports

| Fault | Cause | Change |
|---|---|---|
| Changes on top of another host's version, unmarked | The base was assumed to be still owned. | Its owner and generation are checked after the copy. |
| Zeros, after an old image had mounted once | The image took the eviction for its own, and dropped the retained versions. | Shards report "outdated" for evicted journals too. |
| Synced records vanished without an export | A clone's later epoch raised the watermark past them. Found by reading the code. | They are exported as incomplete. A plain restored image cannot be told from this case, and so can cause needless exports. |
| The mount failed | A file had a directory's path, `/lost+found` was a file, or a failed host owned it. | Other names are used, and a failed salvage is repeated in the background. |

An image of the current mount with no later commit remains undetectable: it is exactly what a power cut
at that instant leaves. Only state outside the disk, or a round trip in each fsync, could tell them apart.

## What the review found on real mounts

| Fault | Cause | Change |
|---|---|---|
| A mapping that had lost its lock changed the file under the next holder's lock. | The kernel writes a page back through any writable handle of its node, so a flag on the handle is not enough. | The node is retired. Its read-only descriptors become stale too. |
| `>>` after the eviction, then `mv`, published a file without its first part. | Any new ownership cleared the pending error. | Only a truncation to size 0 clears it. |
| `drain` and `rename` succeeded after a refusal in a replay. | Only the inodes that the current mount owned were recorded. | All refused inodes are. |
