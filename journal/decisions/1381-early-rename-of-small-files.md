# Early rename of small files, and the order of a host's names

## Problem

The rename of a new file under 1 MiB waited for its Prepare, upload and Commit, under the kernel's lock of the directory. Those were three
of its five Raft entries. The hidden entry of 143 removes that wait, but has a hole, which large files already had: a host renames a
part, then creates a marker or replaces a manifest, and fails. Other hosts see the marker without the part.

## Options for the order

| Option | Outcome |
|---|---|
| Every later change of names waits for the part's commit | Exact, but the next file's `create` is such a change. It only moves the wait. This is what happens at node level 0. |
| The shard hides all later entries of that journal | An unlink or a replacement cannot be hidden, and other shards know nothing. |
| Order all name records of a host, also in directories that it has just created | Two `tar` processes on different shards would wait for each other at every file. Not built. |
| **A new regular file on the part's shard stays hidden until the same record. Any other change waits.** | Chosen (`NameOrder`). |

Details that the first sketch lacked:

- A hidden new file that stays empty has no record. A recall would then commit nothing, and an eviction would unlink it without an export.
  So it gets a record that changes nothing. So does a file that was written before the part and is renamed after it.
- Journal damage unlinks a file whose own record is lost. A file that merely awaits that record must stay, so the two are separate fields of the step.
- The order must outlast a restart, because the host's own listing shows the part before the replay. The registration reports the awaited record.
- A snapshot finds hidden entries only for journals with `incomplete_files`, so a hidden create adds an item without an inode.
- The shard rewrites `incomplete_files` with each rename, and journaled chunks are pushed only once a second. So the host pushes after every 64 changes.
- An unrelated program would wait at each change beside a steady publisher. After such a wait, the host defers nothing for four times as long.
- In a full pool a removal does not wait, since the part may need its space. That is the one exception.

A system test of these promises then found two mistakes in the first version:

- A remounted host learned of its hidden part only from the registration, and nothing waited for that. With a 700 ms delay to that one leader, a marker on another
  shard appeared without the part in 2 of 7 rounds. Changes of names now wait for the registration with each shard that has recovered records.
- An `fsync` of the directory did not sync the record of a hidden new file that was still open. After a power cut and an eviction, its name was neither in the tree nor exported.

## Measurements

`bench/host_speed.py`, four hosts at a 2 ms round trip, on 4 cores of a machine with a load average of 60 to 90. One run each.

| | Before 1380 | With 1380 | And this |
|---|---|---|---|
| Raft entries for each file | 5 | 5 | 2 and a share of a batch |
| `publish-1`, files/s | 90 | 116 | 210 |
| `publish-4` | 161 | 255 | 279 |
| `frames` | 43 | 58 | 55 |
| Node CPU for each file of `publish-1`, ms | 4.2 | 3.0 | 1.9 |

Three alternating runs against f91fa960, with all changes to the host and the hive up to 1382, at a load average above 70:

| | f91fa960 | Now | Ratio of medians |
|---|---|---|---|
| `publish-1`, files/s | 91, 93, 95 | 267, 202, 284 | 2.9 |
| `publish-4` | 169, 170, 185 | 328, 290, 371 | 1.9 |
| `frames` | 42, 43, 45 | 63, 42, 69 | 1.5 |
| Node CPU for each file of `publish-1`, ms | 4.2, 3.6, 4.2 | 1.3, 2.2, 1.2 | 0.31 |

`hot_directory.py --nodes 3 --hosts 48 --mounts 1` on the same 4 cores gave 2,724 files/s, with 0.65 ms of node CPU for each file, of which 0.34 on the leader's node.
The profile of the nodes' loops is flat: applying entries 35%, and TCP about 15%. RocksDB's reads of directory entries, within that and for lookups, take 13%.
The hosts took as much CPU time as the nodes, so this run does not show the shard's limit.

What remains for each file is four round trips under the directory's lock: two lookups and two requests. That bounds one host at 2 ms to about 115 files/s.

## Cost

If a host fails, the small files of its last second have no visible name until it returns, and another host's create of such a name gets `EBUSY`.
The simulator's `publish` workload met that in seed 9007, as a name that read as absent. It now accepts an absent name only for the last rename,
while its host is not known to be connected and no other host has seen the file.
