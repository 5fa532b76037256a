# Three limits at scale that remain

The developers (models) recorded these in [151](../decisions/151-billions-of-chunks.md), [166](../decisions/166-lagging-replicas.md) and
[215](../decisions/215-comparing-replicas.md). None loses data or gives a wrong answer. They were read again, and no code was changed.

| Limit | Why the direct fix is worse |
|---|---|
| A follower that stalls for over 3 s at a time slows no writer, and falls behind. | Waiting longer lets a hung disk slow all writers for as long. |
| Snapshots repeat if the log grows by half of `node.memory` during one. | Refusing proposals stops the shard for the rest of the snapshot. The leader would have to keep entries on disk. |
| A new metadata leader sorts the sealed epoch again. | Sealing in parts changes the protocol of GC and its model. |

Since [843](843-epoch-sorted-at-each-election.md), each replica sorts only once. `AFollowerWithLongStallsIsExpectedToFallBehind` and
`SnapshotsAreExpectedToRepeatUnderLoad` expect the other two failures.
