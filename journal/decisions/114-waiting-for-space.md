# 114: Full disks and exhausted pools

## A disk that another program has filled

A failed flush of the key-value store ended the node, and it could not start again until there was space.

| Option | Verdict |
|---|---|
| A ballast file | The program that filled the disk takes the freed space too. |
| RocksDB's own recovery | Writes fail until it ends, and a replica cannot skip an entry. |
| Repeat an append of RocksDB's own files | After a partial write the file position is unknown to the caller. |
| **Write RocksDB's files with `pwrite`, and repeat each write** | Chosen. The fault injector already had such an adapter, so production now runs the code that the power-cut tests cover. |

The flush thread waits, checkpoints stop, and the Raft log fills. That is a stalled disk, which consensus already
handles. [111](111-full-pools-and-operator-gaps.md) had assumed that the wait would be on an event loop; only a write
stall is, once three write buffers are full. A failed sync still ends the node.

With three real 300 MiB tmpfs disks filled by `cat /dev/zero`, reads and removals went on, writers got `ENOSPC`, and GC
waited. After the files were removed, `drain`, `gc --wait` and `fsck --deep` finished with no restart.

## Removals in an exhausted pool

A removal waited for its directory's records, which were queued behind a write that needed space. So a program
that had filled the pool from one new directory could not clean up, and its `rm` held the directory's kernel lock.

| Option | Verdict |
|---|---|
| Journal the removal | `rm` returns, but the record joins the same queue, and nothing is left to delete. |
| Fail with `ENOSPC` | Frees nothing if all files are in that directory. Used for every other wait, after 1 to 6 s. |
| **Send the removal ahead of the records** | Chosen for a file whose own names are committed. |

The older records would then set the directory's time back, so the host journals the new time after them, unless its
journal is full too. After a remount the host does not know the directory's entries, and this does not apply.

An unlock used to skip its commit whenever the pool was full, although the reserve would have taken the writes. It
now uses the same test for a stall.
