# One state machine for the kernel's pages and sizes

## Problem

Release 0.1.0 kept generations, flags and deadlines in each inode and handle, and ten files changed them. A host
could read old bytes after its own write. A bind mount read zeros once the mount point was gone, because an error
counted as size 0. A running program mixed two builds, and an open descriptor never saw an overwrite.

New tests found two more. Two hosts that incremented a mapped counter under `flock` ended at 20 instead of 40:
a store acquires no ownership, so nothing wrote it back at the unlock. And the writeback of a stale mapped
page reverted another host's confirmed write.

## Options

| Option | Outcome |
|---|---|
| A new node id for each remote version | Held descriptors must still follow the file, so the in-place update stays. Two live nodes also split shared mappings, the append lock and inotify watches, and a file's bind mount never looks the name up again. Kept for running programs only. |
| Direct I/O for contended files | The mode is fixed at the open, before the contention. Shared mappings fail with `ENODEV` before Linux 6.6, also read-only ones. Kept for writers without the ownership, and for a size that the kernel refuses. |
| `AUTO_INVAL_DATA` | Each read after a local write would send `GETATTR`, whose new modify time drops all pages. It does nothing for mappings. The mount polls open files every 3 s instead. |
| Lowering the size by short reads alone | Any write, unlink or invalidation discards it, and nothing reports that. No notification lowers the size, so an append under a lock would also start at the old one. |
| Observing the size with `NOTIFY_RETRIEVE` | It needs a cached page at the size, and lowers nothing. |
| A permanent private mount for the mount's own calls | It keeps the superblock alive, so the process would never see an unmount. |
| **Bounds on the kernel's size, and own calls that succeed verifiably or cause an error** | Chosen. `docs/development/kernel.md` has the rules. `fsopen` with the descriptor of a live connection gives a temporary mount without any path. |

Opens now always keep the pages. With `keep_cache` off, a reader's open drops pages at a time that the mount cannot
know, possibly between a write's copy and its request. From the source, that is how a host lost sight of its own write.

## What went wrong on the way

- We assumed that a write keeps a page locked only if it ends inside it. A write that starts inside a page is cut
  at that page's end and keeps it locked too. The drop then waited for its own request.
- A lookup can create a node that the kernel has evicted, so each one first widened the bounds. But the mount's own
  probes are lookups, and each invalidated its own observation: an open took 770 ms, and a 2 s test 53 s. We first
  blamed the tracking of name replies. An entry now carries a size within the bounds.
- From the source: the kernel serializes the first lookups of one name, so a second probe would wait behind one that
  is blocked on a page. Concurrent ones have different names.
- A null store as the wait for a page lock could run late and raise a size that was lowered meanwhile. A one-byte
  read does that instead.
- On Linux 6.1 the mapped counter ended at 38. That kernel writes back a copy, so a drop does not wait for a
  writeback that has started. The mount now also calls `fsync` on the node.
- Only the inode lock proved that a truncation's reply was applied. But its holder can be waiting for the mount, in
  `lseek(SEEK_END)` or on a delayed read's page, and the history test got `ESTALE` after 7 s. The proof is now also
  taken in advance, from an open with `O_TRUNC`, and from an observed size.
- Racing opens did not reproduce the stale own write on 0.1.0, in 2,549 rounds on four busy cores. A drop and a
  refill during a throttled write do, on Linux 6.1. On Linux 7.3 the refilled pages were gone after the write.

## Speed

Milliseconds; four cores of a busy machine, tmpfs, alternated. The builds also differ in other changes.

| | 0.1.0 | After |
|---|---|---|
| Write 1,000 small files | 607, 479, 422 | 640, 497, 468 |
| Read them on another host | 279, 409, 499 | 376, 334, 270 |
| Write 192 MiB | 779, 750, 541 | 857, 708, 824 |
| Write 32 MiB in cached 4 KiB calls | 766, 694, 664 | 930, 695, 788 |
| Read 192 MiB, cold | 440, 411, 443 | 418, 411, 530 |
| The same, hot | 64, 58, 66 | 71, 62, 52 |

## What the kernel leaves open

`filemap_read` takes its pages and then the size, with no request in between. For another host's append, an
eviction of the padded page proves that no call has it. The proof is missing if the page is mapped, or if the kernel
has dropped it itself, as for a truncation or a direct write. The only sleep in that window follows a one-page
`READ`, so growth waits up to 100 ms for that caller's next request. This replaces the reading of CPU times.
The simulator's kernel shows that this is too weak: the eviction gives up after 64 ms, and a preempted reader that
found the page cached is not tracked. About 1% of its seeds read zeros. Journal 182 replaces this wait.

A cached write copies before its request (journal 105). Only direct I/O from the open on would hide that.

## Prefetching

The steps of 2 MiB for mapped writes are gone; journal 107 measured no gain. The prefetcher's open broke write leases,
so it now reads the reader's `fdinfo` first. `/proc/locks` would stall every lock operation of the machine for an RCU
grace period. Its names are in a directory of their own, which inotify watchers of the root do not see.
