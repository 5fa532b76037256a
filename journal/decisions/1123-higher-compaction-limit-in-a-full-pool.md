# A higher compaction limit alone does not let a full pool use an added node (open)

**Problem.** A 13th node that joins a full pool of 12 nodes with 400 MiB each should add 103 MiB, and adds 11 MiB. Containers mix shards, and a nearly full node
compacts only those under 90% live, so a shard that moves away may free nothing.

**Failed attempt.** The limit rose linearly from 90% to 97% as a node's free space fell from 10% to zero. In one run the pool again gained 11 MiB.
Afterwards five of the old nodes had 53 to 62 MiB free, and the other seven had at most 4 MiB. The change was not merged, because it writes up to 32 bytes for each byte that it frees.

**Likely cause.** A node holds 6 of the 24 chunk shards, and the new node takes about five replicas, so most nodes give up nothing. One full node stops all writers.
The remedy is probably smaller shards, placed by their bytes.
