# Writers during a partial outage

## Problem

One throttle paced all writers to the host's whole backlog. The backlog of an unavailable shard never
shrinks, and each commit on another shard reset the test for a disconnection. In `partial_outage_test.cc`,
with two of nine nodes down and a nearly empty journal, a 4 KiB or 256 KiB write and fsync took up to 13.5
simulated seconds.

## Options

| Option | Result |
|---|---|
| A throttle for each metadata shard | The base allowance would be multiplied by up to 256, and the link is shared anyway. |
| End flow control while any call fails | One lost shard would raise the lag of all others. |
| Exclude the backlog of blocked shards | Built. The test's worst latency is under 2 s, which is the time to detect the outage. |

A shard is unavailable if an empty read gets no answer for 1 s. Probes are sent only after calls have
failed, so mere overload does not end flow control. Batches with chunks of an unavailable shard also held
the upload window for ever; those chunks now wait outside it.

Records still commit in order on each metadata shard. A chunk on an unavailable shard therefore delays the
visibility, though not the fsync, of the host's later files on that metadata shard.

## A timeout does not show an outage

The claim about overload was wrong. With four nodes on links of 2 MiB/s, three saturating writers and one node
paused at a time for 2 s, flow control ended, and the hosts confirmed about 200 MiB in seconds (one run). A queue
delays a probe as an outage does. The verdict after 1 s now also needs failed calls to most of the shard's nodes.
Those come from the failure detector, which counts any received byte and scales with the round-trip time.
Without them the timeout is 5 s. The older probe of the whole hive had the same fault, and follows the same rule.
Three repeats, at 1 and 2 MiB/s, then showed no burst.
