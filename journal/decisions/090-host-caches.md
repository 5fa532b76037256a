# Close-to-open consistency with the kernel's caches on

## Problem

A scheduler starts the next job on another host the moment the last one exits, so no cache may hide
a finished change. But a FUSE request costs 20 to 100 µs, and a compiler searches thousands of
absent names, so the kernel must cache names and attributes. It offers only timeouts and
notifications, and a notification for a name needs the parent's lock, which a parked request may hold.

## Options

| Option | Outcome |
|---|---|
| Timeouts of 0 | Correct; one request per path component. Used only where nothing may be cached. |
| Long timeouts, revoked by notification | A paused daemon cannot notify, so its kernel would go on answering `ENOENT` for a name that exists. Two hosts that each hold a directory lock and wait for the other's revocation would deadlock. Not built. |
| `FUSE_NOTIFY_INC_EPOCH` | Takes no lock, but invalidates instead of revalidating: by our reading it detaches submounts and breaks `getcwd`, for the whole mount. Debian 12's kernel lacks it. Not built. |
| **Timeouts that end with the 1 s shard lease, revoked early by expire-only notifications** | Chosen. A blocked or lost notification costs a second and never a wrong answer. |

The host records every grant, so a revocation notifies only what the kernel can still use. The
price: each name in use is looked up again every 0.5 to 1 s. That is the remaining gap to a local
disk in a warm compilation.

Two hosts that begin to create in one directory at the same instant do form the lock cycle: the
worst of 500 create-and-rename steps took 1.04 s. A directory that another host changes therefore
gets no name grants for 5 s, so the cycle does not repeat. We took the one remaining stall for
rare, but hosts that start a job together nearly always hit it: the lookup before a create is itself
a grant. So in a shared directory a host now grants neither the names of its own new files, nor
absent names until 8 were looked up with no change between. With 4 hosts starting together, the
worst step was 1.03 s in 6 of 8 trials before, and 13 to 28 ms in all 8 after.

## Wrong guesses

- Lookup counts seemed necessary. They are not: inode numbers are never reused, and an inode that
  the host has evicted simply opens without `keep_cache`. Host memory is then independent of the
  kernel's, with no need to provoke `FORGET`.
- `EXPLICIT_INVAL_DATA` seemed right for a filesystem that decides `keep_cache` itself. With it, a
  file that grows remotely keeps its zero-padded last page. Neither invalidation flag is set now.
- Expiring an entry is not always enough. The differential test got `ESTALE` from `rename` in 3 of
  6 new seeds. The kernel keeps one entry per directory; when a lookup finds the directory under
  another parent it moves that entry, which it cannot do inside a rename. The host now remembers the
  names that it gave for each directory, and detaches the old one first.
- A host gets no invalidation for its own changes, and updates its cache from the reply. The
  simulator found the interval between commit and reply: a cached entry named an inode that already
  showed no links, and `open` failed twice with `ESTALE`. Such an entry is now fetched again.
