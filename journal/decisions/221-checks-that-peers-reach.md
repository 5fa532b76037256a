# Checks that a peer or a log entry can reach

A check that depends on a log entry or a message fails on every replica alike. We read each check, unchecked lookup and
unchecked decoding in `raft/`, `control/` and `chunk_store/`.

| Check | Reached by | Now |
|---|---|---|
| One leader for each term | A forgotten vote, as after a wrong `confirm-disk`. Both leaders and their followers aborted. | The receiver logs it and moves to the next term. Ignoring the message would leave both leaders running. |
| Log indexes | A snapshot at an index that overflows, or that names its receiver as the leader | Refused |
| About ten lookups of shards and nodes in the shard map | One malformed map, which every node saves and every host fetches | One validation, before a proposal, in Apply and in every cache. Checking each lookup would leave no sensible result to return. |
| Row sizes in a snapshot of the chunk index | A truncated row, or a snapshot without its first part | Refused, as are rows out of order and a missing last part. The announced row count is capped. |
| Every later decoding of a stored row or key | A malformed row, which a snapshot copies to each new replica | The normalization for comparisons already decoded most rows. It now covers all and can fail, and both ends of a transfer run it. Tolerating the row at each read would have let replicas diverge. |
| An owned inode exists | A snapshot without that row, and an eviction | The ownership row is deleted. |
| A candidate batch of the sweep exists | A missing row, which a snapshot copies | Logged; its chunks are kept |

The other checks concern a replica's own files, or arguments that the same process has computed. The format version of
a chunk index is still checked after a snapshot; only a later program version could send another.

A unit test now sends one core 300,000 messages and snapshots with arbitrary terms, indexes and memberships.
