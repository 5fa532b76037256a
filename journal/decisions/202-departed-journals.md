# Departed journals

Each reaper pass called every journal that had ever registered, with its own copy of up to 8,192 inode numbers, and
slept 60 ms for each. After 2,000 mounts with new journals, freeing space took 119 s instead of 3.

| Design | Verdict |
|---|---|
| Delete the row at a clean unmount | The row's epoch and watermark are what fences a late duplicate request, or a restored copy of the journal. |
| Call only connected hosts | Not enough alone: each new leader gives every silent host a grace period, and `status` lists them all. |
| **Also move the row to a key range that nothing scans** | Any change by that journal moves it back. |

A host that dies never unregisters, so a journal also departs after an hour with no connection, if it holds nothing
that an operator must see. The leader lists it again once it connects, because an idle host can have a file open.
That takes up to 10 s, in which the first version reaped an orphan that the host had open. So the reaper also asks
connected hosts that are not listed yet.

A revocation stays in the shard map. It can go only when the credentials that it covers have expired, which takes ten
years by default, and the pool does not record their lifetimes. There is one for each forgotten host name, not for each
journal.
