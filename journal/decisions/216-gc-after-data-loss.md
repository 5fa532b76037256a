# GC after an accepted data loss

A metadata shard that had lost seals refused every later epoch. Reading the code showed a worse case. If the
control group lost the same epochs, the shard sealed them again with other references. The chunk shards ignored
those as repeats, and could then delete referenced chunks.

The driver now reads every shard's epoch before it seals. On a disagreement it could skip ahead and recount by
itself. That was rejected: a shard that is behind only because its disks are absent would lose its chunks. So the
recount needs `confirm-disk --accept-data-loss`. The command cannot call the control group, which often has no
quorum until a later `confirm-disk`. The node stores the fact, and repeats the request until a recount has ended.

Chunk shards already recounted after a gap in the epochs, so the driver only has to leave one.
