# Upload flow control and the full pool

## Credits

A handler sees an upload only when its bytes are in memory, so waiting there bounds nothing, and
refusing there wastes the transfer. A separate credit message would add a round trip. So the Offer is
the request for credits, and its reply the grant. The same record marks the chunks as in flight: 64
writers of equal data upload it once. Start-time fair queueing replaced the planned deficit
round-robin, because it needs no quantum and puts a light host first.

With a fixed 192 MiB of credits, a storm queued in node memory, where nothing is fair. Sizing the
window as rate times a target delay was rejected: credits are also held while a host loads and sends,
so slow hosts would shrink it for everyone. The window follows the latency from arrival to commit.

`bench/replay_storm.py --nodes 3 --hosts 16 --bystanders 6 --journal-mib 96`, tmpfs, load average 70 to 80,
three alternating runs of about 15 bystander samples each:

| | Fixed | Adaptive |
|---|---|---|
| Worst bystander visibility lag, ms | 763, 864, 868 | 598, 420, 505 |
| Worst bystander read, ms | 254, 288, 295 | 324, 246, 298 |
| Peak node memory, MiB | 225, 221, 234 | 123, 132, 121 |
| Replay, s | 1.42, 1.70, 2.06 | 1.84, 1.44, 2.07 |

The slow read did not improve, so admitted uploads were not its cause. It is not diagnosed.

## The full pool

A follower cannot refuse an entry for lack of space: with a majority full, the entry never commits,
and the sweep that would free space is behind it in the log. So only the leader refuses, on behalf of
all nodes of the shard. It asks them for their space once a second while there is traffic, and at once
when it has used its share of the last answer. So a small volume is not overrun between two polls, and
an idle pool sends nothing. If another program fills the disks of a majority, the shard still stalls
until space returns.
