# Snapshots: row versions and a cut with hosts

One wrong command destroyed data for good, and no backup was consistent. `docs/development/snapshot-internals.md` has the mechanism.
This entry records the choices, and where the implementation left its first design.

## Rejected before the implementation

| Option | Reason |
|---|---|
| RocksDB checkpoints | They are per node, escape moves and the comparison of replicas, and need a scan to count references. |
| Versioned live keys | They need a migration, and turn each `Get` into a seek. |
| An atomic cut of the committed state alone | A request overtakes synced records. On 0.3.0, in 5 of 5 runs, the hive had `done`, no `source` and an empty `result`. |
| Snapshot numbers on all messages | They miss causality through a job scheduler. |
| A freeze of all hosts | It lasts as long as the slowest drain. |

## Changes from the first design

| First design | Now | Why |
|---|---|---|
| Each versioned write names its project at the call site | `Tables` intercepts by key tag, and passes project 0 | No operation can forget it. |
| `G` and `Y` rows are versioned too | Only `I`, `E` and `X` | A reader follows the inode's segments, and never reads the other two. |
| One row for each project lists its snapshots | One row for each snapshot | With usage counts, 100 snapshots would make each command rewrite about 2 KB. |
| Hosts leave write-through after `EndCut` | After `Cut` | No later change is in the snapshot. `snapshot_cut.pml` passes with it, and fails if they leave earlier. |
| Cuts are at least 5 s apart | The pause is as long as the last cut | A fixed pause would make a second `snapshot create` miss the target of 3 s. |
| Shards delay for 300 ms | 300, 600, 1,200 and 2,400 ms in four attempts | Under overload, equal attempts would all fail in the same way. |
| Hosts cache `.snapshots/NAME` freely | For 1 s, and a removed name is not reused within that time | `remove latest; create latest` would otherwise show the old snapshot's bytes. |
| Deleting D moves an "absent" version to P | It is dropped if the row is absent and has no later version | A held snapshot would collect a row for each file that existed only in later, deleted snapshots. |
| `FindChunkUsers` also scans versions | A separate request names snapshots | A rewritten, intact live file would have been listed as damaged, and operators delete those. |
| `Cut` finds incomplete entries in `incomplete_files` | It scans the owned inodes of journals that have such files | A create can be hidden too. Scanning all owners would cost time for every file of an unpacking job, while changes are paused. |
| Inodes get "absent" versions | See 1421 | |

## Measurements

`bench/snapshots.py`, with 3 nodes and 4 mounts on 4 cores and tmpfs. The machine was busy, with a load of 70 to 170 on 32 cores, so
only counts and shares of a profile are reliable.

| Row | Result |
|---|---|
| Creation beside three writers at 2.9 GB/s with 99% duplicates, with 1,000 files | 19 of 19 exact at the first attempt; median 125 ms, at most 172 ms, with the command's start. `fsync` p99 on a fourth host: 26 ms meanwhile, 2 ms otherwise. |
| The same with 1.5 million files | 18 of 18; median 152 ms, at most 237 ms; `fsync` p99 41 ms. Ten million files and separate machines are not measured. |
| With 80% duplicates at 1.8 GB/s, and with none at 0.7 GB/s | 10 of 10 and 9 of 9; at most 302 and 480 ms; `fsync` p99 56 and 127 ms |
| With 6 nodes, 192 metadata shards and 40 hosts on the same 4 cores, 16 of them writing 1.5 GB/s | 20 of 20; median 1.1 s, at most 1.8 s; `fsync` p99 193 ms |
| Bulk writes beside 100 snapshots | Saving versions is 0.6% of the nodes' samples. Three alternating pairs gave 1.49 to 1.88 GB/s without and 1.47 to 1.55 with. |
| `cp -a` of 9,640 headers through a mount, beside 100 snapshots | Saving versions is 6.6% of the nodes' samples, without the store's later writes. The rate was 1,280 to 2,090 files/s without and 1,520 to 1,760 with. |
| Deletion of 60,000 versions | 49,000 a second into an older snapshot, and 83,000 if there is none: 24 and 13 µs for each row and replica. Point reads were 42% of the first. All 3 replicas shared the 4 cores. |
| Cold `tar` of those headers | 3.6 s from a snapshot and 3.1 s from the live tree, which prefetches small files |
| A 256 MiB file | Read in 0.27 s and restored by `cp` in 0.02 s, as from the live tree |

## Tests

With the wait of write-through removed, the simulator's fourth seed reported a snapshot that had a rename but not the preceding, closed overwrite.
`cp` of coreutils 9.1 reads a file with holes instead of calling `copy_file_range`, so the first test of "no data is read" failed by that file's 100 KiB.
The first test of failovers passed without one repeated cut: its only job stopped at the shard without a leader, so nothing changed on the others. It now has independent writers.
