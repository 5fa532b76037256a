# Erasure coding: fragments of each chunk within its shard

## Problem

Frames do not deduplicate, and three replicas write and keep each of their bytes three times. That makes the disks the limit of the
main job, and 300 TB need 1.3 PB of flash.

## Options

All use 4+2. **A** writes stripes of about 2 MiB to any six nodes, outside Raft. **B** splits each chunk over the six voters of its shard. **C** writes three
copies, and later encodes sealed groups of whole chunks. Only B was built. The other columns are the design's estimates and simulations.

| | Replicas | A | **B** | C |
|---|---|---|---|---|
| Bytes received, written and kept for a new byte | 3, 3, 3 | 2.25, 1.5, 1.5 | 2.25, 1.5, 1.5 | 4.25, 4.5, 1.5 |
| Deletion | Local | Stripes are rewritten over the network | Local, unchanged | As A, and more often |
| One or two slow or dead nodes of 24 | 3 or 4 copies | Avoided at once | 25 or 45% of new data has 3 copies for a while | Encoding waits |
| Growth, unequal disks | Shards move | Used at once | Shards move | Shards move |
| Cold read of a chunk | 1 lookup, 1 read | 2 lookups, 1 read, 2 round trips | 4 lookups, 4 reads, 1 round trip | As replicas |
| Migration | | Uploads pause | Online | Online |
| Lines added and deleted | | 6,000 and 2,000 | 2,600 and 400 | 3,500 and 0 |
| Risk of loss from bugs | | A second distributed GC, and new restore rules | Only conversion and adoption are new | A second GC for groups |

A has the better steady state for cold reads and for growth. But it replaces the code that holds the restore, repair and full-pool fixes before it
saves a byte, and the slow-node marks have removed most of its first motive. C writes more than replicas do, and so does not lift the disks' limit. With B,
GC, compaction, the repair queue and the read cache needed almost no change: a fragment is an `EncodedChunk` with one more field.

## Where the design was corrected

| Design | Built | Why |
|---|---|---|
| A batch id is a term and a sequence number. | It is the leader's applied index. | After a restore one node can lead a term twice. The index never falls across leaders, and fits the record header's field. Batches may share an id, since an entry selects its records by hash and layout. |
| Three copies | M+1 copies, and K > M | Any K positions must include a copy, and the majority must survive M failures. |
| With under three usable members, commit two copies. | Marked members take copies too, and otherwise the leader waits. | It removes a state with less redundancy. The log needs four members anyway. |
| Late after 100 ms | After 300 ms, and at four times the duration of the same batch's other calls | A false alarm costs 1.5 times the batch in garbage, 3 in copies and 1.5 for the conversion. No mean is kept. |
| A copy must have the entry's encoding. | Any copy is valid. | It verifies alone. |
| After a mismatch the host reports the chunk. | Only the scrub and `fsck --deep` compare parity. | Not built. Reads succeed meanwhile. |
| The leader gathers the scanned records after a lost index. | Each member offers its orphans to ordinary reads, and any member uploads. | No new request, and no coordination of scans. |
| An outdated index was not considered. | A record that its layout does not assign is garbage only once the assigned ones have been read. | A restored index can name copies that a conversion has since removed. |
| A fragment is dropped for its synced replacement. | That also needs K other members with theirs. | See below. |

## A loss that the model found

`models/coded_staging.pml` has moves, which the design's model lacked. The first version let a member with a new position replace its old fragment once K-1 others had
confirmed theirs, since that leaves K. With 2+1, spin found a loss in 24 steps: two moves give a leaving member another position, it fetches the fragment that the next
leaving member also has, and one other node is wiped. The rule now needs K others. Members that have exchanged positions would then wait for each other, so one
that cannot get the confirmations stores the chunk again. The option was never released with the first rule.

The model has 7.0 million states, and each of its nine weakened variants fails. `models/coded_orphans.pml` covers a lost or outdated index.
