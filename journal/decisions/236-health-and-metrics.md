# What health means, advice that works, and request metrics

`status` derived health from the replicas alone. It said `ok` with a full pool, with a host whose writes all failed,
with GC stopped, and with two of a shard's three replicas in one rack. Scripts wait for `ok` before they stop the next
node or rack, so the last case turned maintenance into an outage.

## Racks

The first guess was that placement never separates the replicas after a rack returns. It does, but it starts a poll
or two later and works in batches. Health was `ok` whenever no move was running.

| Option | Verdict |
|---|---|
| Never put two replicas in one rack | Rejected: with one of three racks down, chunks would stay at two copies. |
| Degraded until the control leader has no move to plan | Rejected: it plans none to a nearly full rack, where the risk is the same. |
| Count the shards that one rack can stop, and that the racks' sizes allow to spread further | Chosen. It needs only the map. A unit test checks that the planner brings the count to 0 for 1 to 5 replicas and 0 to 6 racks. |

## Hosts and GC

A full pool, a GC error, a host's write error and a backlog over 10 s now degrade health. A fourth health value would
separate them from lost redundancy, but scripts know three. The cost is that one stuck host holds up a rolling restart
that waits for `ok`. An offline host stays `ok`, since a farm always has some. So does a host that has exported a
refused record, since it commits again; it has a warning until its next drain. Records that await a salvage had no age,
so a stuck salvage was invisible; they now count from its start.

The simulator waits for health between node faults. It ignores the full pool and the hosts there, or it would inject
fewer faults in exactly those states.

Hosts showed as offline during a node addition because `status` asked them through the three newest nodes, to which
they had not yet connected. `host evict` trusted the same answer. It now asks through the three oldest, and through all
others for the hosts that are still missing.

## Advice

| Advice | Failed when | Now |
|---|---|---|
| `node remove` | A shard had no leader, or no node could take the replicas | Given only otherwise |
| `node confirm-disk` | The disk was known to be empty | Then has `--accept-data-loss`, and states the risk. Omitting it left no way out. |
| `gc --wait`, `fsck --deep` | A shard had no leader, or GC had an error | Omitted then |
| `host forget NAME` | Always: it lacked `--accept-data-loss`. With it, it would revoke a host that runs under a new journal. | Has the flag, the name and `--journal` |

## Figures

"Available" summed the nodes, while `df` gives one replica's space up to the first full node. Both now use one function.
The ratio divided the bytes without holes, but stood beside the size with holes. It now shows its terms. Subtracting
condemned chunks would not keep it above 1, because garbage is unknown until an epoch counts it, so below 1 it is omitted.

## Request metrics

Each reply costs a search of 13 bounds and two relaxed atomic additions, plus one clock read on a mount and two on a
node. With one clock read, a loop on one thread of a busy machine took 40 to 41 ns of CPU time in three runs; a FUSE round
trip takes at least 12 µs. Contention between threads was not measured.
The registry is global to the process, so that no interface between the HTTP server and the handlers changes.
Buckets grow about threefold, and unused operations are omitted, because 800 mounts multiply every series.
