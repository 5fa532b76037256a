# Walking and removing a tree

## Problem

A cold `find` spent two thirds of its time in one read from the hive per directory. A cold read of a tree waited
for up to four: a lookup, the listing, the first file, and its siblings. `rm -rf` paid two Raft commits for each
`rmdir` in a directory that it had not acquired, and one per file of a flat directory.

## Changes

1. After first visits of three directories in close succession, each visit prefetches the listings of 8
   subdirectories and 4 siblings, and 256 KiB of each one's small files if the walk opens files. Directories that
   another host owns are skipped, since a listing would recall them. The cost is reads in vain, and interests that a
   later change must revoke.
2. A lease that was used 2,000 times is renewed after 1/16 s instead of 1/2 s. The kernel then keeps a name for
   nearly a second.
3. A removal also acquires a listed directory at an `rmdir`, and a flat directory after 32 removals in listing order
   of files that were not just opened. A consumer of a shared directory opens them. The cost is that a failed host
   locks more.
4. While further records follow, one without chunks waits up to 50 ms for its Commit instead of 5.

Milliseconds for 800 files, three alternating runs on a shared machine, set up as in 145. All four changes were
switched together; the last column says which can affect the row.

| | Without | With | Changes |
|---|---|---|---|
| Cold `find` | 31, 30, 30 | 20, 23, 22 | 1 |
| Cold read | 227, 200, 211 | 134, 176, 155 | 1 |
| Later compiles | 372, 379, 400 | 311, 385, 365 | 2: within the noise |
| `rm -rf` | 367, 363, 389 | 307, 332, 339 | 1, 3, 4 |
| `rm -rf` of 300 files in one directory | 183, 181, 183 | 92, 94, 93 | 3, 4 |

`/usr/include` without Boost has 8,750 files in 910 directories. In one pair of runs, with these changes and the
relay off and on, `find` took 0.53 and 0.21 s, and `tar --diff` 2.2 and 1.8 s. Other work saturated the disk, so
untar and removal took 5 to 30 s with either setting, and show nothing.

## What remains

`rm -rf` needs 867 synced writes of 0.14 ms and 67 acquisitions of about 1.5 ms, or 220 ms. Acquiring the next
directory in the background was not built, because an acquisition must exclude local changes.

## Mistakes

The first version of change 4 delayed every such record by 50 ms, and 2 of 150 simulator seeds found chunks in an
emptied pool. The final version still failed one: the check started a collection at the instant of the last removal,
which can be an uncommitted journal record. It now drains the host first.
