# Many hosts publishing into one directory

## Problem

800 hosts published 620 files/s against a target of 20,000. The timed part is C++, not the Python
driver: each file is created, written, synced, closed and renamed, and a second host opens and reads it.
That took 17 `GetInode`, 5.5 `Lookup`, 2 `Execute`, 2 `Commit`, a `Prepare` and a `Recall` on one shard.

## Changes

They were measured together. The savings per file follow from the code and were not counted again.

| Change | Saves | Cost |
|---|---|---|
| Where a directory's group is contended, a host gets a 1 s interest in one inode: all of a file, or a directory's permissions | The reader's `GetInode` requests | Changing a file that was just read needs a revocation |
| `/proc/TID/syscall` tells a permission check from `stat`; if it is unreadable, the hive is asked | The other `GetInode` requests | 2.6% of a host's CPU time. A filesystem stacked on the mount can see a directory's times up to 1 s old inside an `open`. |
| The creator of a file answers lookups of its name until any recall | `Lookup` of the rename's source | |
| The rename of a closed file releases it | `Recall` and a `Commit` | Reopening it for writing is a request |
| A revocation that the directory's lock blocks for 10 ms guards the directory (`120-late-replies.md`) and is acknowledged | The 1 s stall, and two heuristics that avoided it | |

100 hosts, 3 nodes and 30 files each, on an otherwise idle 8-vCPU machine with tmpfs, alternating. The
new build also has the same day's work on RPC, uploads and store batches.

| | Before | After |
|---|---|---|
| Files/s | 607, 594, 729 | 1,097, 1,263, 1,253 |
| Longest time from `fsync` to the verified read | 1.16 to 1.27 s | 0.27 to 0.31 s |
| CPU time per file: nodes | 2.8 to 3.5 ms | 1.7 to 2.0 ms |
| Mounts | 4.9 to 5.7 ms | 2.9 to 3.3 ms |

With 800 hosts, 24 nodes and 5 files each on such a machine, one run each gave 238 and 315 files/s, and
2.4 and 1.4 ms per file on the busiest node. With 30 files, neither build finished in 170 s. A file then
takes longer than a lease, which probably cancels much of the gain. 32 cores at a load above 240 gave
395 files/s. No run on an idle large machine, or on separate machines, was completed.

## Roofline and profile

The target leaves 50 µs per file on the shard's thread, and 1.6 ms on all 32 cores of one machine. Seven
requests to the shard remain: 3 `Lookup`, 2 `Execute`, `Prepare` and `Commit`. The busiest node thread had
20% of the nodes' time, about 0.36 ms per file. Nodes spent 35% in system calls, 13% in RocksDB writes
and 8% in its reads. Mounts spent 48% in system calls, half of that in context switches, one for each
FUSE request.

## What failed

- A cache of directory entries on the shard: 1,167, 1,186 and 1,117 files/s against the "After" column.
  It was dropped.
- The creator's names were first erased under the inode's current name, which a hard link changes
  (simulator seed 85), and were not erased when the host acquired the directory (seed 43).
- Renewable interests in single files would cost a revocation each once a host has its maximum number.
  Hence the fixed second.

## Designs not built

- **No `Lookup` before a create or rename.** The system call does not show whether a name is the last
  component, a symbolic link defeats reading the path, and a false "absent" detaches a cached entry.
  `/proc/TID/stack` would be exact, but depends on the kernel's function names.
- **`Commit` inside the rename's request** saves one of seven, but holds the shard's only commit slot
  while the rename may wait for another host's recall.
- **Splitting a directory over shards** is what the target needs: the shard's thread is 7x too slow.
  Split by name, nearly every rename would be a two-phase commit. Spreading only the inodes has the
  same effect on creates.
- **Reads and leases from followers**, for the toolchain that 1,000 hosts start. One leader still
  answers all first lookups of a directory.
