# The hot directory, second round

## Problem

800 hosts published 315 files/s into one directory, against a target of 20,000 (`121-hot-directory.md`).
That figure included the read-back and came from 8 vCPUs. `bench/hot_directory.py` now times the
publishing alone. Its hosts are processes that use a mount, or link the client and make the kernel's
lookups themselves, so the hive gets the same requests from both.

## Roofline

The target leaves 50 µs per file on the shard's loop, and 1.6 ms on 32 cores. With exact `O_EXCL` and
close-to-open, a file needs two replicated decisions (create, rename), one upload to three replicas and
one journal sync. The kernel adds a lookup of each new name. So a host makes at least five round trips.

The first profile had 348 µs on the shard's thread: 98 in RocksDB writes and 74 in its reads, mostly of
absent keys. We had expected work that grows with the number of hosts, such as revocations, and found
none there. What grew was the number of TLS handshakes: each host's first upload to each node opened a
bulk connection, which was 1.7 ms per file in a 5 s run with 400 hosts.

## Changes

| Change | Effect | Cost |
|---|---|---|
| A replica buffers up to 4 MiB of rows in a hash table, and a worker stores them. The buffer remembers absent keys, and drops a row that is created and deleted in it. Cached inodes are shared, not copied. | RocksDB on the loop: 172 µs to 18. Its writes in all nodes: 22 µs, where the leader alone had 95. | A sixteenth of `node.memory`. A GC seal or a snapshot still writes the buffer on the loop. |
| Uploads under 20 KiB use the control connection | No handshake while publishing | They can delay a control message |
| A small file commits inside its rename, with no Prepare | 5 round trips instead of 7; 2 Raft entries instead of 4 or 5 | One refused rename per host and GC epoch, at most |
| With 16 entries unapplied, proposals wait for the next multiple of 500 µs | Fewer messages and log frames; not measured alone | Up to 0.5 ms under that load |
| An inode above the highest known one is absent without a read | One of three RocksDB reads: 18 µs to 14 | |
| A directory's next page is prefetched after more misses, the smaller the known part is | Readers of a few files fetch one page; not measured alone | More misses for a host that looks up every name without listing |

100 hosts and 3 nodes, alternating, on 14 cores of a machine with a load average of about 100:

| | Before | With the write buffer | All changes, and the same day's other work |
|---|---|---|---|
| Files/s | 2,965, 2,590, 3,054 | 3,587, 3,906, 4,216 | 4,438, 5,552, 5,544 |
| Nodes, µs per file | 1,370, 1,455, 1,268 | 955, 1,099, 1,021 | 681, 791, 779 |
| Hosts, µs per file | 1,165, 1,234, 1,121 | 1,020, 1,168, 1,053 | 771, 843, 824 |
| Files verified per second | 29,700, 26,500, 29,000 | 23,300, 27,300, 26,600 | 21,500, 24,300, 24,200 |

800 hosts and 24 nodes, alternating, alone on 32 vCPUs that waited for the hypervisor for about 30% of
their runnable time:

| | c24d584 | 4fef842 |
|---|---|---|
| Files/s | 1,119, 1,371, 1,508 | 4,486, 3,825, 3,706 |
| Nodes and hosts, ms per file | 12.4, 10.6, 9.3 | 3.4, 3.9, 4.0 |
| Files verified per second | 6,544, 8,192, 6,996 | 3,287, 3,114, 6,756 |

These runs lasted 3 s, so the old build was still making handshakes, and its steady rate is higher. The
new build makes them during the verification instead. The smaller loss in verification with 3 nodes is
not explained.

The final build (0233b8c) ran only on the shared machine, at load averages of 80 to 530. It gave 3,015, 765
and 761 files/s, and 4,339 with 800 real mounts; 200 hosts and 3 nodes gave 3,452, 668 and 1,513. A slightly
earlier build gave 2,543 and 2,217 at a load of about 240.

## Why the Prepare can go

A Prepare makes the hive count a chunk before the host relies on it. But references leave a metadata shard
only when an epoch is sealed. If the shard reported epoch N before the upload started, and applies the
records while N is still open, chunk shards receive exactly what a Prepare would have caused. So the
rename carries the records and N, and fails if N is sealed. The failure is a stored outcome, so that a late
duplicate cannot rename the file after the host has fallen back to the usual steps.

`121-hot-directory.md` rejected a commit inside the rename, because it would hold the commit slot during a
recall. Here the host sends copies. The records and chunks stay queued, the journal keeps their bytes, and
any other waiter starts the usual steps at once.

150 simulator seeds committed 875 files this way and met 89 refusals. With the epoch check removed, 400
seeds still passed: a loss needs two epochs between one upload and its rename. Only
`unprepared_commit_test.cc` guards that check.

## What remains

The target is missed by a factor of five, for two reasons.

- **The machine.** At 3.4 to 4.0 ms per file, 32 such vCPUs allow 8,000 to 9,400 files/s. The 800 hosts
  alone take 1.6 to 2.0 ms, which is the target's whole budget.
- **The shard's loop**, which is reached first. It takes about 160 µs per file on the shared machine: 44 to
  start four requests, lookups included, 28 to apply two entries, 17 to plan them, and 13 in Raft. No
  function has over 6 µs of its own. Giving the leader's node five cores of its own raised 4,050, 3,898 and
  3,999 files/s to 5,494, 5,684 and 4,500.

| Design not built | Estimate |
|---|---|
| Decode and encode on the connection's loop | 12 of 160 µs |
| Predict the final name from the temporary one, and lease its absence | One round trip, 7% of all CPU time |
| Rename small files early, as frames are | Batches the uploads, but each reader then needs a recall |
| A host owns a prefix of the names | No round trips, but renderers interleave frame numbers, and a failed host would lock its prefix |
| Small files inside the inode | No upload, and no deduplication |
| Split the entries over shards by name hash | The only design that removes the second limit. Nearly every rename becomes a two-phase commit of five entries, so on one machine it would lower the first. |

More scheduler threads and a longer handoff delay gave 1,444 and 3,824 files/s against 1,819 and 1,574, at a
load that made the comparison useless.

## Mistakes

- The bound on inode numbers first hid a planted inode from `fsck`. A shard now checks it when it loads.
- A file that was emptied and rewritten scanned the tombstones of all its earlier extent pages. Four rounds
  of 1,500 rewrites cost the nodes 0.43, 0.97, 1.72 and 2.96 s. An emptied map now starts a new segment: 0.10,
  0.14, 0.14 and 0.13 s, in one run each. Repeated truncation to a size above 0 still accumulates tombstones.
