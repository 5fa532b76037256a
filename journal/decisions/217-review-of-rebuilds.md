# Review of rebuilds, quarantines and accepted losses

| Finding | Fix | Rejected |
|---|---|---|
| A damaged leader sent a snapshot while the third replica was down. The two then outvoted that replica, and the last good copy was deleted. | The copy is unverified, and counts in no majority until all voters have agreed. | Withholding the snapshot: a shard with one dead node and one lagging replica would stop. |
| The control group's rows were compared as bytes, and `NodeInfo` has gained fields. | They are encoded again, as metadata rows are. | |
| A shard that had lost entries allocated their inode serials again, while other shards could still name them. | `confirm-disk` raises the term to a multiple of 2^32, and the next leader skips serials before it serves. | Skipping at the recount, which hosts do not wait for. Serials from the clock, which make every inode number large. |
| Directories that had lost their entry kept their files for ever. | `fsck --repair` links them into the root. | Lowering link counts: two concurrent repairs could free a file. |
| A node that was down during a deletion kept the garbage: its evidence needs an epoch, and an idle pool starts none. | It requests the next periodic epoch. | An immediate epoch. It ignored `gc_interval`, and two tests of the chunk store failed. |
| An absent bind mount has the device number of its parent, so the node wrote under it. | `STATX_ATTR_MOUNT_ROOT` | |
| An emptied directory beside an intact first one took writes. | It counts as failed until it is restored or removed, since its filesystem was not replaced. | Comparing `f_fsid`, which on some filesystems derives from the device number. |

A quarantine can still take a majority, if its stores are damaged at once. It deletes nothing. With all three
stores quarantined and then moved back, every file was intact.

A replica that has stopped before an unknown entry answers no recovery request. So in a pool with two such
nodes, the shard was still unavailable after the first was upgraded.
