# The measurements of 0.1.0, with their history

The manual's pages on performance and scale had become lab notes: commit hashes, four kinds of footnote, ratios to
the `baseline` tag, and runs of superseded builds. They now give each figure once, with its method. This entry
keeps their full text as it was, and so says which build produced each figure. "This version", under the hot
directory, is the one of [201](201-fewer-namespace-paths.md).

## Performance

On one machine, with storage on tmpfs, hivefs writes new data 2.4 times as fast as the best of CephFS,
GlusterFS, MooseFS and SeaweedFS, and 80% duplicates 5.7 times as fast. On the machine's one disk, new data runs
at the disk's limit and is no faster than theirs. Large reads are 2.4 to 2.6 times as fast. **Bold** marks a
missed target. For many hosts and machines, see [scale](../../docs/reference/scale.md).

### Setup

- Virtual machines with 32 AMD EPYC cores, 125 GiB and one virtual ext4 disk, which all replicas and journals
  share. The disk alternates between about 2 GB/s for 15 to 20 GB, and 0.5 GB/s for 35 s. Over 58 GB, fio
  wrote 0.72 (0.70–1.05) GB/s.
- Each system has three servers, three replicas and four FUSE mounts. hivefs runs on its defaults, with TLS.
  The peers are unencrypted: CephFS 16.2, GlusterFS 10.3, MooseFS 3.0 and SeaweedFS 4.18. The last two run in
  their faster mode, in which fsync is not durable.
- Surveys ran all four peers once. Then hivefs, the `baseline` tag and each row's best peer ran in turn on one
  machine, three times each. Data is generated before the clock starts, and another mount verifies it.
- Cells give the median and range. A ratio is one of medians, and above 1 means that hivefs is better.
  GB is 10^9 bytes. Rooflines are estimates from separate runs, except those of ext4 and fio.

A name in code font is a `ROW`, and its number is the percentage of duplicates. The other rows come from
`metadata_benchmark.py`. See [benchmark programs](../../docs/development/benchmarks.md).

### Bulk writes

Each stream writes 4608 MiB, or five journals. hivefs's clock stops when another mount sees the data and all
three replicas have it. The commit is `f886d76`, and `fdd0a6e` for the first two rows.

```sh
bench/main_job.py --rows ROW --directory DIRECTORY                                       # hivefs
bench/main_job.py --rows ROW --mounts MOUNT... --server-pids PID... --server-directory DIRECTORY
```

| Row, GB/s | hivefs | Best peer | Ratio | Target | To `baseline` | Roofline |
|---|---|---|---|---|---|---|
| `write-0` | 0.25 (0.25–0.26) | 0.43 SeaweedFS ‡ | 0.6 | 85% of the disk: met | 1.2 | 0.24 (0.23–0.35), fio |
| `write-50` | 0.64 (0.54–0.70) | 0.43 SeaweedFS †‡ | 1.5 | 85% of the disk: met | 1.3 ¶ | 0.48 (0.47–0.70), fio |
| `write-80` | 1.66 (0.92–2.48) | 0.45 (0.39–0.67) SeaweedFS | **3.7** | 5 | 1.5 | 0.7–3.4, disk |
| `write-100` | 7.29 (4.72–8.21) | 0.45 SeaweedFS † | 16 | 10 | 1.4 | 10–12, FUSE |
| `write-0` on tmpfs | 2.42 (1.83–2.46) | 1.00 (0.84–1.04) GlusterFS | 2.4 | 2 | 3.2 | 2.0–2.8, tmpfs |
| `write-50` on tmpfs | 3.70 (1.39–4.08) | 1.00 GlusterFS † | 3.7 | 2 | 2.0 | 4.0–5.6, tmpfs |
| `write-80` on tmpfs | 5.72 (2.95–6.16) | 1.00 GlusterFS † | 5.7 | None | 1.5 ¶ | 10–12, FUSE |
| `stream-0` | 0.33 (0.19–0.34) | 0.58 (0.47–0.60) SeaweedFS | **0.6** | 1.5 | 1.5 | 0.16–0.74, disk |
| `stream-100` | 2.62 (2.38–2.75) | 0.58 SeaweedFS † | 4.5 | 4 | 1.4 | 3.0, FUSE |
| `write-0`, server CPU s/GB § | 4.79 (4.22–5.02) | 6.35 (6.10–7.07) CephFS | **1.3** | 2 | 2.1 | 2.5 |
| `write-80`, server CPU s/GB | 1.14 (0.98–1.43) | 6.35 CephFS †§ | **5.6** | 8 | 1.9 | 0.5 |

† The peer's figure at another share of duplicates stands in; the peers do not deduplicate.
‡ One run. On `write-0`, one run each of CephFS, GlusterFS and MooseFS gave 0.29, 0.27 and 0.27.
§ 1024 MiB per stream. `baseline`'s figure is from the first row's runs.
¶ From three further pairs of runs, with `3f01b80`.

### Reads, latency and small files

The commit is `fbbf2d8`. Servers' files are evicted from the page cache before the reads of `main_job.py`;
caches inside a server process stay.

```sh
bench/main_job.py --rows ROW --size 256MiB --file-size 256MiB --small-size 32MiB \
    --mounts MOUNT... --server-pids PID... --server-directory DIRECTORY
bench/metadata_benchmark.py --file-count 800 --compile-count 3 MOUNT MOUNT
```

| Row | hivefs | Best peer | Ratio | Target | To `baseline` | Roofline |
|---|---|---|---|---|---|---|
| `stream-0`, cold read, GB/s | 1.61 (1.58–1.75) | 0.67 (0.65–0.72) MooseFS | 2.4 | 2 | 1.2 | 1.6–2.2, FUSE |
| `hot-read`, three mounts | 4.01 (4.00–4.41) | 1.52 (1.40–1.57) MooseFS | 2.6 | 2 | 2.2 | 4.8–6.6, FUSE |
| `fsync` p50, ms | 0.23 (0.22–0.23) | 1.50 (1.46–1.56) GlusterFS | 6.6 | 4; 1.5 times ext4 | 2.9 | 0.16, ext4 |
| `fsync` p99, ms | 0.81 (0.64–0.86) | 2.05 (1.93–2.62) GlusterFS | **2.5** | 4; **1.5 times ext4** | 1.7 | 0.29, ext4 |
| `frames` per second | 44.8 (42.9–47.3) | 27.8 (26.2–28.9) SeaweedFS | **1.6** | 3 | 1.8 | 65–89, disk |
| Untar, files/s | 1,324 (1,292–1,335) | 275 (270–289) CephFS | **4.8** | 5 | 2.0 | 3,100, FUSE and disk |
| Cold tree read, files/s | 4,294 (4,089–4,656) | 1,048 (949–1,093) MooseFS | 4.1 | 3 | 4.2 | 12,400, the warm rate |
| First compile, ms | 590 (474–609) | 2,173 (2,109–2,243) MooseFS | 3.7 | 2 | 2.2 | 280, ext4 |
| Later compiles, ms | 434 (421–442) | 989 (957–1,073) GlusterFS | 2.3 | 2; **1.3 times ext4** | 1.3 | 261, ext4 |

After these rows, those of [other features](#other-features) and a full-size `write-100`, a mount had peaked at
207 to 216 MiB of memory, against a target of 512.

#### A node fails at peak load

`bench/peak_load_failure.py kill` and `pause`, three runs each:

| | Killed | Paused | Target |
|---|---|---|---|
| 4 KiB write and fsync, p99, ms | 6.8, 7.2, 8.8 | 5.4, 5.8, **12.4** | 10 |
| Longest fsync | 0.15–0.26 s | 1.0–1.2 s | |
| Longest read, with readahead | 13–16 ms | 11–15 ms | 1 s |
| Longest visibility lag | 0.4–1.2 s | 1.1–1.9 s | 5 s |

### The misses

| Row | Where the time goes | Designs tried |
|---|---|---|
| `write-80`, `stream-0` | Each stores 12 to 15 GB, so the disk's phase is the likely limit; it was not sampled in these runs. SeaweedFS stops its clock with data in the page cache. At 256 MiB, `stream-0` gives 0.62 against its 0.41. | [Fewer journal bytes, larger batches](136-bulk-write-limits.md), [disk probes](027-full-size-comparison.md) |
| Server CPU | TCP 27%, AES-GCM 20%, our code and RocksDB 19%, appends and syncs 9%, wakeups 8%, hashes 7%, first touch of memory 7%. | [Another cipher kernel, merged entries, socket sizes](136-bulk-write-limits.md), [fewer copies](131-cost-per-byte.md), [thread sharing](132-thread-sharing.md) |
| `fsync` p99 | Two FUSE round trips, and a disk that the nodes sync at each push. | [Fewer pushes, predicted fsync](142-request-latency.md), [replies from the caller's processor](145-reply-relay.md) |
| `frames` | About 10 ms in the frame's own calls, and 11 ms behind the previous frame's replicas. | [Rename before upload](143-frames.md), [an upload window](145-reply-relay.md) |
| Untar | The durable `close` 47%, attribute changes 22%; ten FUSE round trips per file. | [Predicted close](142-request-latency.md), [replies from the caller's processor](145-reply-relay.md) |
| Later compiles | Two FUSE round trips per header even when it is cached, and new lookups after each lease. | [Fewer requests](122-metadata-rows.md) |

### Other features

The commands are those of the small rows, and the target is a ratio of at least 1.
[Chunk storage](../../docs/development/chunk-storage.md#maintenance) has the times of `fsck` and repair.

| Row | hivefs | Best peer | Ratio |
|---|---|---|---|
| `write-4k`, GB/s | 0.128 (0.114–0.128) | 0.059 (0.057–0.060) SeaweedFS | 2.2 |
| `write-odd` | 0.54 (0.47–0.56) | 0.31 (0.31–0.33) SeaweedFS | 1.7 |
| `write-rdwr` | 0.65 (0.62–0.71) | 0.55 (0.54–0.57) SeaweedFS | 1.2 |
| `write-header` | 0.67 (0.66–0.75) | 0.52 (0.48–0.53) SeaweedFS | 1.3 |
| `mmap`, write | 0.26 (0.25–0.28) | 0.23 (0.22–0.25) SeaweedFS | 1.1 |
| `mmap`, read | 0.93 (0.84–0.96) | 0.57 CephFS ‡ | 1.6 |
| `clone` | 10.9 (7.9–13.5) | 0.69 (0.69–0.75) SeaweedFS | 16 |
| `random-write`, calls/s | 22,871 (21,794–24,847) | 4,587 (4,090–5,616) MooseFS | 5.0 |
| `random-read`, calls/s | 96,550 (96,112–114,122) | 2,827 (2,609–2,920) MooseFS | 34 |
| Warm tree read, files/s | 12,419 (11,220–12,595) | 3,345 GlusterFS ‡ | 3.7 |
| Cold `ls -lR` | 15,764 (15,685–17,942) | 4,215 SeaweedFS ‡ | 3.7 |
| Warm `ls -lR` | 26,352 (24,192–28,122) | 5,657 SeaweedFS ‡ | 4.7 |
| Cold `find` | 30,428 (25,753–31,813) | 18,271 (16,533–19,876) MooseFS | 1.7 |
| Warm `find` | 80,195 (67,471–98,804) | 43,566 SeaweedFS ‡ | 1.8 |
| `rm -rf` | 2,242 (2,242–2,364) | 1,338 (1,318–1,386) MooseFS | 1.7 |

‡ One run, from a survey on another machine of the same kind. The peers in the repeated run were slower.

`random-read` ends up prefetching its whole 256 MiB file. Uniform reads of a 32 GiB file run at 1,600 to 1,800 a
second. The first create in a new pool can take 0.2 s, which halves a short row that runs first.

### Peers with durable fsync

MooseFS and SeaweedFS confirm an fsync before their servers sync, unless `chattr +S` forces that. These are
single runs with it, at 512 MiB per stream, which the disk's fast phase can hold.

| | `write-0`, GB/s | `stream-0`, GB/s | Server CPU s/GB | `fsync` p50, p99, ms | `frames`/s | Untar, files/s |
|---|---|---|---|---|---|---|
| MooseFS | 0.12 | 0.15 | 22.6 | 2.4, 3.2 | 10.3 | 158 |
| SeaweedFS | 0.46 | 0.32 | 14.8 | 11.2, 15.6 | 20.2 | 100 |

### Limits of these figures

- The hypervisor has other tenants. In one of hivefs's bulk rounds the virtual processors waited 882 s in total
  for real ones, and in one of the peers' 375 s. No round was discarded; see the
  [raw runs](027-full-size-comparison.md).
- A row on the disk depends on what ran before it. In the 1024 MiB runs, `write-0` gave 0.40 GB/s against
  CephFS's 0.78. At 384 MiB, on another machine, it gave 0.82.
- A mount polls for requests only while a quarter of the processors are idle. On a busy host a FUSE round trip
  takes 80 to 100 µs instead of 12 to 20, and the small-file rows are slower.

## Scale

Every figure is from a single run with 3 replicas, TLS and real mounts. Each run verified its data
from another host. **Bold** marks a missed target. GB is 10^9 bytes.

### On one machine

One 32-vCPU AMD EPYC virtual machine with 125 GiB ran all hosts and 24 nodes, with their files on
tmpfs. Rows marked † shared the machine with other work, at a load average above 60. Each run ended
with a clean `fsck --deep`.

| Scenario and command in `bench/` | Result | Target |
|---|---|---|
| 1,000 hosts under a mix of frames, images, reads and a toolchain: `scale.py density --size 8MiB --idle-seconds 8` | A host with its watchdog peaked at 43.0 MiB at most, and had 16.5 MiB when shared pages are divided; at most 6 threads after the load. Node: 135 MiB. Idle cluster: 0.64 cores. | 48 MiB, 8 threads; 1.5 GiB; 2 cores |
| 16 hosts offer 3 nodes twice the 1.27 GB/s that 4 hosts reach: `overload.py --seconds 4` | 1.59 GB/s, so the load was 1.6x the capacity; the slowest host got 97% of the mean; lag at most 1.0 s. | 90% of the peak; 10 s |
| 16 hosts write duplicates into many directories †: `scale.py hot-duplicates --hosts 16 --size 1536MiB --journal-size 128MiB`, on 14 vCPUs | Spread: 9.0 GB/s. One image: **8.9**. One chunk: 14.6. The busiest node used 1.18x, 1.26x and 1.29x the median CPU time. | No slower; 1.5x |
| 999 hosts read one 16 MiB file: `scale.py hot-file` | 3.3 GB/s; the busiest node used 1.19x the median CPU time. | Spread over all nodes |
| In the same run, 1,000 hosts run `cat` on a directory of headers, and then start Python, both from the pool | 5.0 s and 18 s. The leader of the tree's metadata shard used 1.0 and 6.1 CPU-seconds: **4.5x and 3.1x the median**. | Spread over all nodes |

#### One hot directory

In `hot_directory.py --seconds 3`, 800 hosts create, write, close and rename 4 KiB files in one directory.
The clock stops when all are committed; another host then reads each file. The target of 20,000 files/s is
**missed**. No run had 32 undisturbed cores.

| Hosts | Machine and build | Files/s | CPU ms per file: nodes | Hosts |
|---|---|---|---|---|
| 32 mounts, and 768 processes that skip FUSE | Alone, with about 30% steal time; 4fef842 | **3,706, 3,825, 4,486** | 1.9 to 2.1 | 1.6 to 2.0 |
| The same | Shared, at a load average of 80 to 530; 0233b8c | **761, 765, 3,015** | 1.6 to 3.9 | 1.6 to 3.0 |
| 800 mounts: `--mounts 800` | Shared, at a load average of 200; 0233b8c | **4,339** | 1.4 | 2.6 |

One directory lives on one metadata shard. Each file costs its leader two lookups and five Raft entries: create,
Prepare, Commit, rename and a batched release. The figures here are for release 0.1.0, which needed two entries, or about
160 µs of one thread; with 16 mounts on a busy machine, this version was 11 to 24% slower. The highest rate seen, with 200 hosts and 3 nodes, was
5,700 files/s. Spread a higher rate over several directories. By extrapolation from the CPU time, one such
machine cannot run 800 hosts and 24 nodes above about 10,000 files/s.

### On separate machines

Virtual machines with a 2 ms round trip, whose network runs through tunnels that use their own cores.
Processor speeds differ by up to 2x. Journals had the default size unless stated. The nodes formed three racks. Every node
gets an equal share of the chunks, so the slowest sets the rate of new data.

```sh
bench/multi_machine.py POOL configure --hosts 400 10.0.0.1:7400@rack0 ...   # then copy POOL to each machine
hivefs cluster start POOL node-0                                            # each node on its machine
bench/multi_machine.py POOL storm --run 1 --machines 80 --index 0           # on each host machine; or `write`
```

#### New data

Nodes had 4 vCPUs, and there were two mounts for each, three to a host machine with 8 vCPUs. The command was
`write --mounts 3 --seconds 10 -- --size 256MiB --file-size 64MiB`.

| Nodes | Committed GB/s | Share of linear; the target is 85% | Longest visibility lag |
|---|---|---|---|
| 3 | 0.117 | | 0.6 s |
| 6 | 0.261 | 112% | 1.2 s |
| 12 | 0.482 | 103% | 1.1 s |
| 24 | 0.821 | 88% | 2.3 s |

More mounts, with journals of 128 MiB, overloaded the 24 nodes by all starting to write at once:

| Mounts | `--size` | Committed GB/s | Longest visibility lag; the target is 10 s |
|---|---|---|---|
| 320 | 65MiB | 0.82 | 3.1 s |
| 1,008 | 12MiB | 0.93 | 5.7 s |

During a 34 s run on 12 nodes, one node lost power, one disk was capped at 10 MiB/s for 6 s, a rack
was partitioned for 7 s, and one node was destroyed. Throughput averaged 0.45 GB/s, the longest lag
was 4.2 s, and no call failed. All 15 GB verified, and `fsck --deep` was clean with no operator step.

#### 24 nodes with 8 vCPUs

These runs used earlier builds. The first had the machines of the last [replay storm](#replay-storm), and
the rest had 300 mounts on 75 machines with 8 vCPUs.

| Scenario | Result | Target |
|---|---|---|
| `write --seconds 10 --setup-seconds 6 -- --size 64GiB --duplicates 100 --zipf 0 --library-size 80MiB --segment-size 80MiB --file-size 240MiB`, with 16 values of `--library-seed` | 155 GB/s, on 2 cores of each node; lag at most 0.43 s. The 1.3 GB of distinct data fits the index's cache. | 80 GB/s |
| One 4 KiB chunk cloned to 4,320,000,001 references, then deleted | The count was exact, and `fsck --deep` clean in 2.8 s. `gc --wait` removed the chunk in 17 s. Only each file's last copy was read. `scale.py hot-references` does the same on one machine. | Past 2^32 |

### Replay storm

300 hosts fill their journals while partitioned, lose power in the simulator, and restart, while bystanders
write and read 32 KiB files. The targets are a replay within 10 s, or within 1.2x of what the hardware needs,
bystander p99 within 3x, and no election. Hosts uploaded at most 1.02x the missing bytes. The only elections
were in the run that kills a node.

| Run | Missing of journaled GB | Longest replay | Bystander fsync p99, ms | Read p99, ms | Longest lag |
|---|---|---|---|---|---|
| All at once, two runs: `replay_storm.py --separate-cores` | 2.1 of 4.2 | 5.0 s | **3.0 to 9.7**; 4.8 to 6.8 | **8.5 to 34**; 12 to 33 | 0.3 s |
| The same, while the hypervisor was busy | 2.1 of 4.2 | 6.3 s | **10 to 104** | **23 to 212** | 0.9 s |
| All at once, competing for the same cores: `replay_storm.py` | 2.1 of 4.2 | 5.0 s | **3.1 to 33** | **6.7 to 92** | 0.6 s |
| Over a minute ‡: `replay_storm.py --restart-seconds 60` | 2.1 of 4.2 | 0.17 s | 3.0 to 3.0 | 7.2 to 8.3 | 0.05 s |
| A second power cut and a killed node, on 14 vCPUs †: `replay_storm.py --faults --bystanders 100` | 2.1 of 4.2 | 7.5 s | **6.6 to 39** | **13 to 445** | 2.8 s |
| Separate machines, all at once: `multi_machine.py POOL storm --mounts 20 --own-directories --journal-mib 128 --unique-percent 25` | 8.5 of 34 | 11.2 s | 6.4 to 8.4 | 21 to 38 | 1.9 s |
| The same with default journals ‡: `storm --bystander-machines 5 --own-directories` | 22 of 241 | 19.6 s | 4.6 to 4.6 | **19 to 64** | 0.9 s |

Rows marked ‡ used an earlier build. The first five rows ran on the one machine, with 500 bystanders by default, and the
last two had 20.

The sixth ran on the 24 nodes of [New data](#new-data), where plain writes of 8.5 GB take 10.5 s. Its hosts also
repeated small reads early, which the product does not do. Without that and without the
[delay of replays](../../docs/administration/host-recovery.md#replay), the replay took **15.0 s**, and the read p99 went from 13 to 27 ms.

The last had 24 nodes with 8 vCPUs, chosen from 29 machines for their low steal time, and 4 mounts on each of 80
machines. Plain writes of 22 GB would take 16.9 s at the 1.3 GB/s that 96 mounts reached there.

```mermaid
xychart-beta
  title "Bystanders on separate machines, 8.5 GB missing"
  x-axis "Seconds from the restart" -3 --> 11
  y-axis "Read p99, ms" 0 --> 50
  line [19, 19, 16, 38, 44, 28, 40, 41, 34, 16, 17, 17, 20, 15, 17]
```

### Many chunks and files

`bench/large_pool.py` ran a node, a mount and a load generator on each of several virtual machines with
2 vCPUs, 8 GiB of memory and 32 GiB of disk. The generator links the client library and writes distinct
32-byte chunks. A restart kills every node, and ends when all are up and
every shard has a leader. [One node's index](../../docs/development/chunk-storage.md#one-nodes-index) was measured to its full
572 million entries.

#### Chunks

One run on 108 machines, chosen from 116 for their speed:

```sh
bench/large_pool.py chunks --count 2000000000 --sample 14000000 --node-memory 4GiB \
  --directory-items 131072 --streams 2 --gc-seconds 15
```

| Distinct chunks | 28 million | 212 million | 2,038 million |
|---|---|---|---|
| Ingest, million chunks/s | 3.0 | 2.4 | 2.0; 1.4 with the pause below |
| Duplicates written, million/s | 4.7 | 5.0 | 2.3 |
| Read and compared, million/s | 3.6 | 3.9 | 2.3 |
| Counting the references that the ingest left | 4.9 s | 13 s | About 210 s |
| GC epoch with no garbage | 0.15 s | 0.13 s | 0.15 s |
| Two epochs that delete 14 million chunks | 4.0 s | 4.8 s | 13 s |
| Restart | 5.6 s | 4.6 s | 38 s; 100 nodes served within 7 s |
| Clean `fsck` | 6.0 s | 29 s | |
| Clean `fsck --deep` | | | 201 s; 251 s after the restart and deletion |
| Peak memory of a node | 0.6 GiB | 0.9 GiB | 2.1 GiB |

Hosts read back a sample of 14 million chunks at each size; `fsck --deep` hashed all 6.1 billion copies. At the
largest size the index no longer fits the page cache.

**The last ingest needed an operator.** One saturated machine stalled so often that writers stopped waiting
for it, and it fell 21 million copies behind. At 1.55 billion chunks the writers were paused for 6 minutes, and
that node's data directory moved to a machine with 8 vCPUs and a slightly later build. There it repaired over
90% under load within 4 minutes. It is not part of the last restart or of the memory figure. Three other nodes were
down for 2 minutes near the end, through an error of the benchmark.

An epoch ends with its slowest shard, so those faults left minutes of ingest to count. A shard whose
leader has restarted also looks up every new chunk during its sweep. Without faults, 6 machines with the
same 19 million chunks each needed 12 s to count, 3.4 s to restart and 142 s for `fsck --deep`.

#### Files

`large_pool.py files --count 100000000 --sample 100000 --directory-items 1024 --gc-seconds 30` on 24
machines, with an earlier build. Each file has one chunk. Every file was read back from another host.

| Files | 1 million | 10 million | 100 million |
|---|---|---|---|
| Ingest, files/s | 39,000 | 59,000 | 51,000 |
| Files with duplicate content written, files/s | 75,000 | 83,000 | 52,000 |
| Looked up, read and compared, files/s | 186,000 | 186,000 | 162,000 |
| GC epoch with no garbage | 0.09 s | 0.08 s | 0.12 s |
| Two epochs that delete 123,000 chunks | 0.24 s | 0.34 s | 1.9 s |
| Restart | 2.1 s | 6.7 s | 13 s |
| Clean `fsck` | 1.5 s | 8.8 s | 182 s |
| Peak memory of a node | 0.2 GiB | 0.5 GiB | 1.3 GiB |

In that build the scans of `fsck` stalled nodes, which ended two further runs at 100 million files with an
error. With 2 million files on 3 nodes, the longest stall was 7 s and is now 0.14 s; 100 million have not been
run again.

#### GC under churn

`large_pool.py chunks --count 5000000 --sizes 1 --gc-seconds 5 --churn-rounds 3 --churn-seconds 80` on 10
machines. The generators wrote 8 MiB files with 64 KiB chunks at full rate and deleted them as fast, while two
paused hosts had unlinked files open. Runs without and with GC alternated. Epochs ran every 5 s, not every 60 s
as by default. Whole containers became garbage, so compaction had little to copy.

| Round | MB/s without GC | With GC | Cost; the target is 15% | Node CPU s/GB without and with GC |
|---|---|---|---|---|
| 1 | 437 | 423 | 3.2% | 7.5, 8.3 |
| 2 | 442 | 426 | 3.5% | 7.5, 8.5 |
| 3 | 467 | 442 | 5.2% | 7.1, 8.1 |

GC kept up: each run stored over 100 GB of copies, and the containers stopped growing at 25 to 27 GB. The final
`fsck --deep` was clean.
