# One order for all of a host's changes of names

## Problem

Only some changes of names were ordered, and each fast path had to register its own ([bug 2200](../bugs/2200-changes-of-names-overtook-each-other.md)).
Decision 1381 had rejected one order for all, because two `tar` processes on different shards would wait for each other at every file.

## Options

| Option | Outcome |
|---|---|
| Mark the two missing paths | Not built. The next path would be unordered again. |
| Order all records, but let records in new directories not wait for each other | Not built. A marker in a second new directory would still overtake its parts. |
| Append at once, and order the commits across shards | Not built. Two programs would still need one commit for each record, and the backlog would grow without limit. |
| Every change waits for the uncommitted ones on other shards | Exact. In the simulator, programs on different shards need about one commit for each change. It is this design with `WaitForTimeSlice` replaced by `WaitForDeferredChanges`. |
| **The same, with time slices** | Chosen. A shard that has waited gets four times that wait, at most 0.1 s, in which records for other shards queue. The slice ends early if it gets no record during one commit. |

The push after every 64 changes now counts only hidden entries, for which it exists. Otherwise it would have cut the batches of every `tar`.

## Measurements

`bench/host_speed.py --hosts 2`, at a 2 ms round trip, on 3 cores of a machine with a load average of about 300. Three alternating runs, in files/s. The rows `untar-4` and `rm` are new.

| | Before | After | Ratio of medians |
|---|---|---|---|
| `publish-1` | 100, 97, 104 | 99, 90, 99 | 0.99 |
| `rsync-new` | 521, 356, 407 | 475, 405, 393 | 1.0 |
| `rsync-existing` | 252, 227, 235 | 290, 279, 281 | 1.2 |
| `untar` | 994, 1,050, 1,082 | 1,394, 1,742, 1,227 | 1.3 |
| `rm` | 1,423, 1,117, 1,536 | 1,545, 1,628, 1,180 | 1.1 |
| `untar-4`, four trees at once on one host | 1,423, 1,046, 1,930 | 996, 778, 894 | 0.63 |
| `untar-4`, a second series | 1,717, 1,548, 1,912 | 926, 933, 831 | 0.54 |

The ratios above 1 have no known cause, and are probably noise. A single program shows no cost. Concurrent ones on different shards lose 37% to 46%, and may lose more on an idle machine.

The time slices by themselves:

| | Without | With |
|---|---|---|
| Simulator: two programs on different shards, 400 symlinks each, 10 ms round trip, in s (0.38 on one shard) | 5.1, 5.4, 4.9 | 1.09, 1.04, 1.06 |
| `untar-4`, alternating with the second series | 549, 744, 893 | 926, 933, 831 |
| `untar-4`, not alternating | 1,240, 1,089, 1,371 | 996, 778, 894 |
| `untar-4` at 10 ms, 400 files in each tree | 714, 709, 772 | 822, 698, 734 |

So only the simulator shows their gain; the overloaded machine showed none. They stay because they bound the worst case, which `ProgramsOnTwoShardsNeedNoCommitForEachChange` checks.

## Other costs

- A change of names in a directory that the host does not own waits for the host's name records on all shards, and so for the uploads before those. A new file on the same shard is hidden instead.
- While a shard is unavailable, a host with an uncommitted name record on it changes no name on other shards. Writes and `fsync` continue.
- After a restart, changes of names wait for the replay up to the last name record.
