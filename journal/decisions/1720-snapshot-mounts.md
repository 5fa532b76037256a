# Mounting one snapshot

A warm compile from an ordinary mount took 1.6 times as long as from ext4, because each open is a request. And when many hosts start one toolchain, they all ask the
leader of one shard, since a tree that one host has copied stays on one shard. `docs/development/snapshot-internals.md` has the mechanism.

## Choices

| Option | Result |
|---|---|
| A `Filesystem` without a journal | Rejected unbuilt: its pipeline is a reference in most of its parts, and a FUSE request reached the coherence objects in its constructor. |
| A second dispatcher for snapshots | Rejected: it would repeat the cancellation of dying callers. The request, the context and the session got base classes without live state instead. |
| `st_blksize` of 1 MiB, as for live files | Now 4 KiB. Reads come from the page cache, so it only enlarged the buffers of stdio and Python. Its gain was not measured alone. |
| A cache of snapshot metadata on any node, selected by the request's hash | Not built. It would balance any pool size, but adds a hop to each first read. The reply cache sufficed for 12 nodes. |

## Many hosts

`bench/snapshot_mount.py --rows fleet`: 12 nodes, and new mounts in waves of 16 that each start Python and preprocess a C++ file. All shared 4 cores of a machine with a load of 70 to 280, so only the
ratios are reliable. Each node's figure includes about 10 ms a second of idle work, which lowers all ratios.

| Version | Busiest node to the median, in CPU time |
|---|---|
| Ordinary mounts | 1.8, 1.3 and 1.9 with 16 hosts; 2.0 with 32 and with 64 |
| Any replica answers | 1.9, 2.4 and 1.9 with 16; 2.5 with 32 |
| With the replicas' reply cache, and a directory's page after its second lookup | 1.6, 1.3 and 1.6 with 16; 1.35 with 64 |

The first guess, that any replica would suffice, was wrong: it was worse than the leader alone. The leader had a cache of listings, and the five replicas had none. They spent 37% of all nodes' samples in request
handlers, half of it on one seek and one read for each listed inode. With the cache, the snapshot service is under 1%. The two last changes were not measured apart. 1,000 hosts and 24 nodes were not measured.

## One host

Milliseconds, on the same busy machine. Warm figures are medians of 11 alternating runs, and cold ones single runs on a new mount.

| | ext4 | Snapshot | Ordinary | Cold snapshot | With a filled disk cache | Cold ordinary |
|---|---|---|---|---|---|---|
| Preprocessing 7 C++ headers | 62 | 64 | 100 | 219 | 189 | 236 |
| Python with 8 imports | 81 | 89 | 118 | 323 | 222 | 299 |
| `find -size` of the headers and Python's library | 29 | 26 | 120 | 346 | 426 | 463 |
| `tar` of the headers | | | | 1,181 | 980 | 2,141 |
| `find -size` of a directory of 20,000 files | | | | 453 | 425 | 636 |
| Reading 256 MiB | | | | 268 | 247 | 308 |

With 300,000 symlinks in one directory, `find -size` took 6.7 and 6.9 s cold and 0.6 s warm, in 190 MiB of the mount's memory. An ordinary mount took 40 s, and 30 s the second time (load 100 to 300).
A cold Python start was 8 to 10% slower than on an ordinary mount in both of two single runs; its cause is not known.

A warm compile sends no request: a test runs a program, a listing and a failing lookup while the mount process is stopped. Python 3.11 misses that target. It calls `isatty` for each file that it opens, 126 times here, and
Linux sends each `ioctl` to the mount, also after `ENOSYS`. At a load of 280, where each wakeup is slow, Python took 1.3 times ext4's time, and the compile 1.04. A third run gave 0.98 and 0.96, so only an idle machine can decide the target of 1.1 for Python.
