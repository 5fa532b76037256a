# 1,000 hosts start one toolchain

## Problem

A tree that one host installs lives on one metadata shard. When 1,000 hosts ran a program from it, that shard's leader
used 10 times the median CPU time. The benchmark was `cat` and about 100 headers, so `scale.py hot-file` now also starts
a Python interpreter from the pool, which imports five packages of its standard library.

The leader's profile was mostly listings: hosts prefetch each directory with its inodes, and for each host the leader
scanned the entries, read every inode from RocksDB, because the tree exceeded its cache of 800, and encoded them.

## Options

| Option | Verdict |
|---|---|
| A larger inode cache | Leaves the scan, the copies and the encoding. |
| Keep the encoded page, valid while no inode of its cache groups has changed | Built (`ListingCache`). A page is stored at its second request. A hit still confirms leadership and registers the host's interests. |
| Followers answer listings | Not built: at most 3x, and each still needs the leader for the lease. |
| Spread a host's new directories over shards | Rejected: each `mkdir` of an untar would become a two-phase commit. |

## Result

1,000 hosts and 24 nodes, 1d06e08 against e808b76, one run each. The hypervisor was busier during the first, as the
unaffected row shows, so only the ratios compare. CPU seconds of the busiest node, and their ratio to the median:

| | Before | After |
|---|---|---|
| One 16 MiB file | 3.5, 1.20x | 2.5, 1.19x |
| `cat` and headers | 1.05, 4.8x | 0.95, 4.5x |
| Python | 10.8, 4.1x | 6.1, 3.1x |

The load is smaller, and it is not spread: each host's lookups and lease renewals still go to one leader.
