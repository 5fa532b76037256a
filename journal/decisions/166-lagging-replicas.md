# A third replica that is alive but slow

## Problem

Uploads commit on a majority. A follower whose 32 MiB window is full receives later entries without their bytes, and
must repair them, which costs it more than receiving them. In the ingest of 2 billion chunks five nodes ended 13 to
28 million copies behind ([151](151-billions-of-chunks.md)).

## Options

| Option | Verdict |
|---|---|
| Commit on all three replicas | Rejected: a paused node stalls every writer until it is declared silent. |
| Slow writers while a node's repair queue is long | Rejected: a wiped node has a long queue through no fault of the writers, and would stall them for hours. |
| Wait for the follower for at most a fixed time per entry | Rejected on paper: 500 ms slows a 40 GB/s hive to 0.6 GB/s, and does not slow an ingest of tiny chunks at all. |
| Wait, but always admit half of the recent rate and an eighth of the peak rate, which decays over 5 minutes | Built (`ReplicationPacer`). |

The first floor makes the slowdown gradual, so hosts shrink their backlogs in time ([165](165-lag-control.md)), and
a node that has just been paused halves the rate for under a second. The second floor keeps one failing disk from
stopping the pool at once, and decays so that the backlog is bounded in the end.

A follower lags at 24 MiB in flight, before it misses anything. Its node also drops messages beyond a limit over all
groups, which the leader cannot see, so for 10 s after a missed attachment the threshold is 2 MiB. Acknowledgements
do not wait for the application of entries, so they now carry the number of unapplied ones.

## Results

Simulator; one follower's link is a quarter of the others'.

| | Before | After |
|---|---|---|
| One shard, after 17 s: bytes that the follower lacks | 394 MiB, growing | Under 48 MiB |
| Six shards, 4 hosts, 15 s: the most that it lacked | 389 MiB | 108 MiB |
| The same: committed MB/s | 58 | 42 |

The last row is the intended cost. With a paused follower every 250 ms keeps over a quarter of the rate; with a hung
disk every 500 ms keeps over a sixteenth, and the full rate is back within 4 s.

On 12 separate nodes, with a power loss, a disk capped at 10 MiB/s for 6 s, a partitioned rack and a destroyed node
within 34 s, the rate averaged 0.45 GB/s against 0.48 without faults, and the longest lag was 4.2 s.

Two attempts before that run failed through mistakes in their set-up. Wiping and restarting all nodes under the same
pool identity, a fraction of a second apart, let at least one install a snapshot from the old pool, and `status` then
said `unavailable`. And a node's configuration had been unpacked without a sync, so the power loss emptied it.

## It did not hold for nodes that stall

In an ingest on 108 saturated nodes, two still fell behind, one by 21 million copies. Their single event loop stalled
for over a second at a time, so they counted as silent and the leaders returned to full rate. The design had taken
silence for failure. A follower that missed an attachment in the last 10 s now counts as working until it has
acknowledged nothing for 3 s. That is tested in the simulator only. A node that stalls for longer, or that is receiving
a snapshot, still slows nobody.
