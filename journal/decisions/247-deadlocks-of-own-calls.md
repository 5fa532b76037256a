# Two deadlocks of the mount's calls on its own nodes

Both were permanent, and both appeared only on a real kernel. The model has no address spaces, and its workloads do not
change the root.

## munmap

The page probe used `mmap`, `mincore` and `munmap`. FUSE writes a file back when any of its mappings ends, and waits
for that under the lock of the address space. The main loop needs that lock to allocate, so it could not answer the
writeback. Each `ps` on the machine hung too.

| Option | Outcome |
|---|---|
| `RWF_NOWAIT`, `cachestat` | Not built. FUSE lacks the first, and Linux 6.1 the second. |
| `NOTIFY_RETRIEVE` | Not built. It also returns a page that is not up to date. |
| **A one-byte read through a handle whose `READ` fails** | Chosen where the probe may wait for the page's lock |
| **`mincore` in a child process** | Chosen for a page that a waiting write may have locked. The program starts in about 25 ms, and only a refused or raced write needs it. |

## The root's lock

The first lookup of the mount's own directory takes the root's lock. A `link` in the root held it and waited for the
file's size, which waited for an eviction. Keeping that directory open would make `umount` fail. So an eviction or a check
of the size now counts as failed after 250 ms, and the mount falls back on notifications. Lowering already had a limit.
