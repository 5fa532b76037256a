# Projects and quotas

One unprivileged user could fill the pool and stop every other show, and nobody could tell who used the space. `docs/development/project-internals.md` has the mechanism.
This entry records the choices, and where the implementation left its first design.

## Rejected before the implementation

| Option | Reason |
|---|---|
| Recursive sums for each directory | Each change would cross shards. |
| Allowances that hosts are granted | A dead host would keep its allowance for ever. |
| The project in the high bits of the inode number | It caps a pool for good at 1,023 projects. |
| Relabelling an existing tree | Hosts' journals and snapshots' versions rest on an inode's project. |

## Changes from the first design

| First design | Now | Why |
|---|---|---|
| The control group allocates a 32-bit id, and then the root is created | The id is the root's inode number, and the name is committed last | No state `creating`, and no recovery after a failover. A restored control group cannot reuse an id. A host recognizes a root with no request. It costs 7 bytes in each inode of a project. |
| Nothing about removing a root | `rmdir` gives `EBUSY` | After `rm -rf` of a show, its `.snapshots` would have been unreachable, which is when it is needed. |
| An existing tree is cloned | An empty directory is replaced in one transaction, and any other is refused | There is no `clone` yet. |
| Exports stay in their file's project | They are in `/lost+found`, in no project | An export inherits from its directory like any file, so trees stay closed, and operators look in one directory. Confined hosts will need the first design. |
| Each poll returns all projects | It returns the rows that changed since the last | 10,000 projects on 192 shards would be up to 2 million rows for each poll. |
| The leader publishes the set, and clears a project at most every 10 s | Hosts that write in a project ask for it, and it is cleared at once | An idle host costs nothing, and a user who has removed files need not wait. A reply is empty while the set is unchanged. |
| Hosts check requests, and the hive checks them again | Hosts check records, and the hive checks requests | Each create has one check. |

Hosts and metadata leaders have separate copies of the set. The first test expected `EDQUOT` from a shard as soon as one host had given it, and failed: a copy can be 750 ms old.

## Measurements

3 nodes and 4 mounts on 4 cores and tmpfs. The machine was busy, with a load of about 100 on 32 cores. `bench/projects.py --rows cost --size 256MiB --repeats 6` alternates between two running pools;
the table has the median and the range.

| | No project | Inside one of 10,000 projects, all with a limit |
|---|---|---|
| Bulk writes with 80% duplicates, GB/s | 1.62 (1.28–1.79) | 1.76 (1.50–1.98) |
| Node CPU, s/GB | 1.05 (0.99–1.21) | 1.04 (0.94–1.09) |
| Host CPU, s/GB | 0.95 (0.90–1.00) | 0.94 (0.89–1.00) |
| `cp -a /usr/include`, files/s | 3,293 (3,076–3,401) | 3,333 (2,583–3,762) |
| Node CPU, µs a file | 85 (76–111) | 89 (76–128) |
| Idle nodes, cores | 0.01 | 0.01 |

The differences are within the noise. Writers in many projects at once, and 192 shards, are not measured. With 10,000 projects, `project list` took 0.14 s and `status` 0.05 s.
`project create` took 40 ms, and a command that sends one read 36 ms.

A single writer exceeded its limit by 0.2 to 0.7 s of writes in 11 runs: at 2 KB/s, 6 MB/s, 0.2 GB/s of new data, 1.6 to 1.9 GB/s of duplicates, and with empty files against an inode limit.
