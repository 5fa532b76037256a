# Offers without a read barrier

## Problem

A deposed leader could answer "stored" for a chunk that its successor has deleted. So each Offer of a duplicate
confirmed leadership with a round trip to a follower, which at least doubled its messages. On 24 nodes an Offer holds
about three chunks, and Offers were nearly all of the hive's cost for duplicates.

## Options

| Option | Verdict |
|---|---|
| Leader leases | Garbage collection must not depend on a clock. |
| One barrier for all shards of two nodes | Fewer messages, but still a round trip. |
| Compare epochs | Chosen. |

A Prepare now returns the epoch *E* that will count it. Suppose that a replica has swept epoch *S* and holds the
chunk uncondemned. However old that state is, the chunk is condemned in *S* + 1 and deleted in *S* + 2 at the
earliest. If *E* is at most *S* + 2, the Prepare is counted before that deletion, and prevents it. A current leader
meets this condition, since an epoch is sealed only after the previous one is swept. Any other Offer uses the barrier.

A host sends the greatest *E* that it has seen, which only makes the test stricter. An outdated "missing" costs an
upload. Offers for clones, where "missing" is an error, keep the barrier.

`models/gc.pml` now has a replica that answers from any earlier state, and finds no violation in 9,743,068 states.
With *S* + 3 it loses a chunk.

## Measurements

All duplicates on 3 nodes, an idle 32-core machine, three alternating runs:

| | With the barrier | Without |
|---|---|---|
| Node CPU s/GB | 0.378, 0.353, 0.339 | 0.289, 0.317, 0.275 |
| GB/s | 7.4, 7.8, 7.7 | 7.7, 7.3, 7.7 |

It was not measured on 24 nodes.

## Cost

A deposed leader vouches for its own copy. If the other replicas have all lost theirs, the host is not asked to
upload the chunk again. The same holds when a leader fails just after a linearizable answer.
