# A second reading of erasure coding

A reader who had not written it went through `src/chunk_store/coding`, `src/transfer/coding` and their callers, against the design's invariants and its 14 hazards.
**It found no way to lose a confirmed chunk or to return a wrong byte.** It found these lesser faults.

| Fault | Found by | Change |
|---|---|---|
| `fsck` could report a chunk as lost that was converted between its listings, once the audit had any other finding. | Reading | It lists an unreadable chunk again in any case. |
| A member kept serving a cached record of an earlier layout. An old fragment cost each read a second round, and old copies came from three members. | Reading | An entry or a repair drops the cached record. |
| A conversion ran until writers got ENOSPC. | Reading | It leaves 1%. |
| The space budget took a degraded shard's largest replica for every member's size. | Reading | journal/decisions/1640 |
| One chunk remained in an emptied pool, which a restored node had stored again from a container scan. | One simulator seed | A scan asks the leader before it treats an unreferenced chunk as an orphan. The likely cause is that GC deleted the chunk while the members were asked for its records. The seed was not repeated with the change, which re-rolled it. |
| Saturated disks made members late. | A benchmark | journal/decisions/1642 |

One window remains, and costs redundancy but no data. If a substitution is undone before the Raft membership has changed, the move can finish before the returning member has
applied the last entries. The substitute then deletes its fragments of those chunks, and the member rebuilds them from the others. It concerns one position of a shard at a time.

## The fault tests with a code

23 files of node and chunk fault tests ran with `--erasure-code 4+2`: 98 cases passed and 40 failed. The option raises a cluster to six nodes, so the failures ran again with 2+1, which keeps three.
No failure was a fault of the system.

| The test assumed | Examples | Now |
|---|---|---|
| Three copies, or equal counts on all nodes | Flipped bits, rewrites that heal, returning nodes, churn | The counts follow from the profile. |
| That a node holds the whole pool | Full pool, exhausted reserve, churn at 90% | The capacity is divided by K. |
| That a node is free to replace another | Dead node in its rack, site power cut, planned stop | The cluster has K+M+3 nodes. |
| That two failed nodes stop the pool, or that `node-0` to `node-2` have every shard | `confirm-disk`, lost inode numbers, two damaged stores, dangling entries, emptied directories | They pass with 2+1. |
| That a restarted node repairs what it missed | Planned stop | A coded leader assigns it nothing, which the test now requires. |
| A particular replicated pool: one node, one rack, a stored entry's bytes, an archived pool, or the sizes of whole replicas on small disks | `disk drain` refusals, added disks, wrong counts, obsolete replicas | They run only with replicas. |

Two failures with 2+1 are that code's limits: two wiped nodes lose chunks, and a shard of three voters cannot restart without one of them.

The 19 cases that are marked `erasure_codes` run with both profiles in every test run.
