# 2063: Test runs up to release 0.4.0

These were part of the manual, which now describes only the present tests.

The counts are the comparisons that the history audit made in the single-machine runs under Results.

| Promise | Audit check | Count | Simulator check |
|---|---|---|---|
| Confirmed data, names and attributes survive the host's power loss, and the loss of a node's disk | durability | 778,764 | durability, namespace durability |
| After a crash, a tree results from a prefix of its changes | crash consistency | 6,447 | namespace durability |
| Durable data is committed within 10 s of the host being connected | visibility | 57,967 | visibility, final replay |
| After `hivefs drain`, all earlier changes are committed | drain | 70,100 | |
| Once a call returns on a connected host, all hosts see its data, names, attributes, permissions and listings | close-to-open | 587,767 | close-to-open |
| An open descriptor sees another host's writes when the size changes | open descriptors | 4,269 | |
| While an owner is away, others read the last committed version | monotonic reads | 134,314 | monotonic reads |
| A read returns a version that existed, also during a truncation, and no needed chunk is deleted | integrity | 2,507,224 | integrity, referenced chunks |
| A file or tree that `rename` publishes is whole, also if its writer dies | atomic publication | 58,576 | atomic rename |
| An open file stays readable after its removal | open after unlink | 15,008 | atomic rename |
| A `copy_file_range` clone equals its source, and outlives it | clones | 10,103 | |
| Each `O_APPEND` or `RWF_APPEND` write is at the true end, once and in order | appends | 176,309 | |
| A listing has each lasting entry exactly once | listings | 64,028 | |
| Concurrent moves lose no directory | directory moves | 240 | |
| A file has one writer, whose ownership never expires; the next one sees all confirmed writes | exclusive writes | 142,748 | exclusive writes |
| Only one host succeeds in creating or removing a name | exclusive creation | 42,645 | |
| All three kinds of lock exclude across hosts; a dead host keeps its locks | lock exclusion | 20,253 | locks |
| A lock's holder sees all earlier writes, also to other files | lock visibility | 34,531 | locks |
| A killed process's call takes effect before the process ends, or never | killed callers | 114,602 | killed callers |
| Inode numbers are never reused | inode numbers | 94,726 | |
| Faults that [lose no change](../../docs/administration/host-recovery.md) cause only `EBUSY` for a writer, `ESTALE` for a removed file on a cut-off host, and `ENOTCONN`, `ECONNABORTED` or `EIO` from a mount that dies | no spurious errors | 2,729,771 | unexpected error |
| With a quorum and a connection, reads end even if the owner is away (limit: 10 s; other calls: 40 s) | progress | 2,651,071 | liveness |
| `fsync` does not wait for the hive | offline writes | 35 | |
| An eviction frees the host's files and locks (limit: 10 s) | eviction | 119 | |
| Confirmed data in an evicted or damaged journal is committed or exported; only damage makes a file incomplete | salvage | 738 | |
| Only a full pool gives `ENOSPC`, and never for a read or a removal | full pool | 6,010 | |
| Reference, link and inode counts are exact | exact counts | 73,248 | exact counts and replicas, online fsck |
| Each chunk settles at exactly its replica count, and damaged copies are repaired | exact replicas | 73,248 | exact counts and replicas |
| Unreferenced chunks are deleted | space reclamation | 120 | space reclamation |
| Equal content ends as equal chunks | deduplication | 300 | |
| A snapshot is the state of one instant, except for the hosts that it lists, and never changes | snapshots | | snapshot |
| A clone equals its source, and a removal spares what a host has moved out of the tree | | | job |

## Results

| Run | Release | Faults | Result |
|---|---|---|---|
| Simulator, 3,200 seeds | 0.4.0 | All kinds | All pass |
| Kernel model, 600 seeds (`--kind kernel`) | 0.4.0 | All kinds | All pass. Rare other seeds meet a [listed `ESTALE`](../bugs/990-restart-forgotten-behind-a-rename.md). |
| The main job on 12 nodes and 8 mounts of one machine, 5 runs, written and checked by an independent tester (a model) | 0.4.0 | 35 power cuts of hosts, nodes, racks and the site; 428 killed jobs | All 1,610 confirmed files (35.5 GiB) are verified, and `fsck --deep` is clean. |
| That tester's job on 12 nodes and 4 mounts, 4 runs | 0.3.0 | One link at 25 MiB/s, 1 MiB/s or 200 ms; killed jobs | All data is verified. The longest `drain` takes 3.9 s, and the longest `fsync` 0.16 s. |
| The history checker of an independent tester (a model), 10 runs with 614,522 calls | 0.4.0 | 192 faults; 1,178 killed callers | No write is lost, and no read is wrong. Two runs flag the copies that a slow node still lacks, and one a killed `rename` that took 2.2 s to end. The checker misses one of ten planted violations, that of exclusive creation. |
| Upgrades of pools and undrained journals from 0.1.0 and 0.2.0, compared with a mirror, 12 runs | 0.3.0 | Kills, power cuts, lagging nodes, growth and removal | All pass |
| `replay_storm.py --faults --bystanders 100`: 300 hosts with 4.2 GB of journals, on one machine with 32 cores | 0.3.0 | Two power cuts and a killed node | All data is verified. The longest replay takes 4.9 s. |
| History audit, 60 runs on 30 seeds from 9,007 up, with 4, 5 or 7 nodes; 55 minutes of faults, on virtual machines with 4 cores | 0.2.0 | 847 power cuts of hosts and 342 of nodes, 274 partitions, 1,000 bit flips, 60 evictions, and all other kinds | All pass |
| History audit, 4 nodes and 3 hosts on 7 virtual machines, 3 minutes | 0.2.0 | 14 power losses of hosts, which kill a mount with its watchdog, and 9 of nodes; 9 partitions | Passes |
| The main job on 12 nodes and 8 host machines, 10 runs | 0.2.0 | One slow link; killed jobs | All data is verified. In two runs, the final `fsck --deep` fails, [perhaps wrongly](../bugs/415-fsck-with-a-slow-node.md). |
| The truncation tests (`-k no_zeros`), on 30 virtual machines | 0.2.0 | 210 idle runs, and 210 beside eight busy loops | All pass |

The audit makes no allowance for the [known issues](../../docs/reference/known-issues.md), so a run that meets one fails.

A mount replies from its caller's processor only while a quarter of the processors are idle. How often that
path ran was not measured.

Of the outside suites, which are not part of this repository, pjdfstest passes all 8,798 tests, and fsx ran
200,000 operations, a fifth each through io_uring, AIO and `O_DIRECT`, without a fault injected or found.

## Chunk storage, on one busy machine with 32 vCPUs

### Transfers

| 3 nodes, 3 replicas, TLS | Rate | Node CPU for each GB |
|---|---|---|
| New chunks (`build/transfer_benchmark`, 3 runs) | 0.85–0.91 GB/s | 4.6–5.4 s |
| Offers of recently stored duplicates | 61–68 GB/s | 0.03–0.04 s |
| Cold reads | 3.2–4.0 GB/s | 0.8–1.1 s |
