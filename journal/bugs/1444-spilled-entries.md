# 1444: One snapshot suffices for a follower

A leader kept the entries that follow a snapshot in memory, up to half of `node.memory`. If the log grew by more during the transfer, the follower needed another
snapshot, which took as long, and so on ([353](353-lag-at-scale.md)).

| Option | Result |
|---|---|
| The log loads dropped commands on demand | Not built. Each access to an entry would become asynchronous, in a core that does no I/O. |
| Keep the shared log's segments | Not built. They hold the entries of all groups, and writers wait when they are not recycled. |
| The snapshot's sender queues the entries on disk | Built |

From half of the memory limit on, applied entries go to a temporary file in batches of 1 MiB, without attachments. After the snapshot the sender sends these batches as ordinary
append requests, one at a time, until the log in memory suffices. So no message changes, and a follower of 0.3.0 catches up in the same way. If the disk fails, lags by 64
batches or has under 10% free, the queue stops, and the follower gets another snapshot as before.

`OneSnapshotSufficesUnderLoad` replaces `SnapshotsAreExpectedToRepeatUnderLoad`, with the same limits and load. That test expected five or more snapshots in 30 s.

**Not built: replacing a replica that lags for minutes.** A follower that is slower than the load still never catches up. Slow marks are too frequent under load to start
a move of terabytes, and the control plane has no other measure of a lasting lag.
