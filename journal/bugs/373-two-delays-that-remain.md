# Two delays that remain

The developers (models) recorded both. Neither loses data or gives a wrong answer.

## A leader's disk hangs while another of three nodes is slow

From [220](../decisions/220-slow-nodes.md). Every commit then needs the slow link, and the entries in flight must cross it first.

| Attempt | Until the chunk shard serves again, in one simulated run each |
|---|---|
| No change | 14 s |
| Transfer without waiting for pending proposals, which a hung disk cannot apply anyway | 11 s |
| Also count a slow follower as current, so that the hung disk shows after 2 s | 25 s, probably because both leaders send the same entries |

Neither met 10 s, and both were dropped. `AHungDiskBesideASlowNodeIsExpectedToDelayCommits` expects the failure.
In five seeds of it, the hosts had 5.7 to 9.0 MB left to upload when the disk hung. The slow link needs 7 to 11 s for those, and the hung disk shows only after 2 s.

## A chunk on an unavailable shard delays the host's later files

From [209](../decisions/209-partial-outages.md). A metadata shard has one watermark for each journal, which makes a replay exact and keeps
a rename behind the writes that it publishes. Letting records overtake would need another protocol, and was not tried.
`test_a_chunk_on_an_unavailable_shard_delays_no_later_file` is an expected failure.
