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
| Every change waits for the uncommitted ones on other shards | Exact. Programs on different shards alternate after about each file. It is this design with `WaitForTimeSlice` replaced by `WaitForDeferredChanges`. |
| **The same, with time slices** | Chosen. A shard that has waited gets four times that wait, at most 0.1 s, in which records for other shards queue. The slice ends early if it gets no record during one commit. |

The push after every 64 changes now counts only hidden entries, for which it exists. Otherwise it would have cut the batches of every `tar`.

## Other costs

- A change of names in a directory that the host does not own waits for the host's name records on all shards, and so for the uploads before those. A new file on the same shard is hidden instead.
- While a shard is unavailable, a host with an uncommitted name record on it changes no name on other shards. Writes and `fsync` continue.
- After a restart, changes of names wait for the replay up to the last name record.
