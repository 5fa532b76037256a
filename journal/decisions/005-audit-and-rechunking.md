# Online fsck and re-chunking

## fsck

Counts in the chunk index are exact only as of a seal, while file maps change all the time.

| Option | Verdict |
|---|---|
| Stop writes | Not online. |
| Keep a store snapshot from each seal | A new leader has none, and the snapshot pins space for every epoch. |
| Count the present maps and Prepares, and subtract the unsealed outbox | Chosen. The result is the count at the seal whenever the scan runs, on any leader. An error in either the maps or the deltas shows as a mismatch. |

A Prepare may name a chunk that has no bytes yet, so a second recount, of extents alone, finds missing
chunks. The namespace uses the same sorter: an entry counts +1 and an inode subtracts its link count.
A cross-shard operation can make a sum non-zero for a moment, so suspects are read again and reported
only if the inode's version did not change meanwhile.

Two false alarms came first. The root has no entry, which failed every pool. And one failed call to a
replica counted as "holds nothing"; the simulator hit that with a connection that a power loss had
left half-open. A holder now gets 7 s.

## Re-chunking

One flag per file would make a 4 KiB overwrite re-read a whole VM image. The inode keeps up to 16
ranges instead. The leader starts at the chunk before a range, and stops once a new chunk past its
end equals the old one. A property test compares the result with a sequential split. It found that
`gc --wait` never asked for re-chunking, and that a stream cut by fsync and then interrupted was not
flagged. The old end of a file that grows is flagged too, because it had forced a boundary.
