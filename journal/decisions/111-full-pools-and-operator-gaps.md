# 111: Full pools, lost sole replicas and revocation

## A removal that waited for space

After a remount, every use of an inherited file waited for its shard's whole replay. With the reserve
exhausted, the lookup before `unlink` waited for the space that the unlink would free (1 seed in 100,000).

Answering the lookup with the committed attributes would show a host a size older than its own
confirmed writes. So in a full pool the host applies the inherited records to the committed attributes.
Otherwise a lookup waits for that inode's records alone. Only `open` still waits for the release of the
old ownership, which would otherwise cancel the new one.

## Deleted files behind a blocked one

Their records cannot overtake: a shard applies a chain. But their space is held by Prepares, which have
no order. A Prepare covers several files, so the host prepares the other files' chunks again and releases
the old Prepares, also those of earlier mounts. A replay may then find a chunk in neither the journal nor
the hive. That is damage only if the hive does not report the file as discarded.

The review of the discard found one race. The reaper discarded a file also when its owner had answered
the recall by declining, which means that it had just opened the file. Now only a stalled owner counts.

Still open: a removal in a directory whose own creates are uncommitted waits for them.

## With one replica, a lost disk stopped GC for good

The shard had lost its counts, and refused the next epoch. Clearing the index in pages and delivering a
recount would need a second watermark. Instead the delivery of one epoch merges fsck's recount with the
shard's own negated counts. One command sets the epoch; paging and exactly-once delivery are unchanged.
It also handles a restored disk, and writing a lost file's content again heals every file that shares it.

## Smaller findings

| Finding | Change |
|---|---|
| `df` summed the nodes, although hashes fill them evenly. | It reports the limit of the node that fills first. |
| Stored values had changed under format version 1, so a node aborted on an older directory. | The directory's version is 2, and covers those values. |
| `host forget` rounded its time down to a second, but issue times have nanoseconds. A credential issued in the same second stayed valid. A wrong comment hid this; the test of `credential revoke-older` exposed it. | No rounding. |
| After the control group had lost its majority's disks, its stored map could be older than the cached one, and every update was refused. | Any newer version applies. |
| The test for that showed more: voters that had all lost their disks started a second line of maps from the initial one. Other nodes would later have adopted it, and deleted their moved replicas. | The leader first adopts any newer map that a node reports. |

## Not changed

A node exits when its Raft log or key-value store cannot be written. A ballast file would be consumed by
the same program that filled the disk. Waiting inside the store's synchronous writes would block an event
loop, which peers cannot tell from an exit. A system test now fills a majority's disks, and checks that
restarts alone recover everything once there is space. [114](114-waiting-for-space.md) changed this.

Scenario C1 had hung once on an early build. It passed 186 consecutive runs, 150 of them six at a time on
8 cores, so the cause was not found.
