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
