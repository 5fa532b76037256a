# Hot chunks

## Problem

With 16 hosts writing one chunk, one node used 15 times the median CPU time, and the rate was 7.3 GB/s
against 9.3 for spread duplicates. The node was taken to be the chunk's leader. The runs lasted a second.

## Two faults of the measurement

All files were in one directory, so one metadata shard did all of the work that remained, and the median
node was idle. With the files spread over 960 directories the ratio was 2.4 to 3.1.

The first remedy below then seemed to gain nothing (2.58 and 2.36). The CPU time had been taken around the
whole benchmark, and creating the directories cost their parent's leader 2 s in every scenario. It is now
taken only while the write clock runs.

## Options

| Option | Verdict |
|---|---|
| Followers answer Offers | Rejected: each answer needs a read index from the same leader. |
| A host remembers confirmed hashes for some time | Rejected: GC safety would depend on a clock. |
| Skip the Offer while a Prepare of that hash is held on *any* shard | Rejected: shards seal an epoch at different times, so a reference that moves from shard to shard can be absent from two epochs in a row. Only an Offer revives the chunk in between. |
| A repeat shares the Prepare of a stored occurrence on the *same* shard, for up to 1 s | Built (`RepeatedChunks`). Only hashes that occur twice in one Prepare are tracked, so other data pays nothing. |

## Result

`scale.py hot-duplicates --hosts 16 --size 3GiB --journal-size 128MiB`, one run each, on a machine that
other work kept at a load of 80. GB/s, and the busiest node's CPU time over the median:

| | Spread | One image | One chunk |
|---|---|---|---|
| Before | 9.3, 1.14 | 9.5, 1.09 | 16.2, 2.03 |
| Shared Prepares | 9.2, 1.09 | 9.7, 1.17 | 15.2, 1.57 |

The busiest node of the last run used 0.9 s in 3.4 s. On separate machines (6 nodes, 28 mounts, before
the change) one chunk ran at 31.7 GB/s and one image at 23.7, so no throughput was ever lost.

With `--size 8GiB`, whose runs last 10 to 16 s, the final code gave ratios of 1.11, 1.11 and 1.28.
