# Two timeouts turned an outage into an error

**Problem.** A read got `EIO` once the node with the only intact copy had been silent for ten times `dead_node_timeout`,
although the node could still return. A mount's first `statfs` got `EAGAIN` after 5 s without the hive. Both had
expected-failure tests. This supersedes the choice in [219](../decisions/219-lost-chunks.md) for reads.

The same timeout had a third case, which no list named. An Offer without bytes, as for a clone, uses the reads of
`ChunkFetcher`. It answered `kLost`, so the host gave up a confirmed record whose chunk was intact on the silent node.

**Fix.** A silent node counts as having answered only after `node remove --accept-data-loss`. A repair still skips a lost
node: its result only postpones the chunk, and `move_blocked`, which tells the operator what to do, depends on it.

`statfs` waits for the first figures. All callers share one refresh, so a monitor that starts a `df` each minute adds no
requests. A refused credential still ends the wait with its error.

**Rejected.** The prototype ignored `is_lost` everywhere. A blocked move would then never have been reported, and an accepted
loss would not have ended a read. It also missed that `umount` calls `statfs` on its target. The dispatcher now cancels that
request, as it does the `GETATTR` of `umount`.

**Cost.** A clone of such a chunk delays its host's later commits on that shard, until the node returns or the loss is accepted.

**Tests.** `test_waits_for_the_hive.py`, `DeadHolderTest`.
