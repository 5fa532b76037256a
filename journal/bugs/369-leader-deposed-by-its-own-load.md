# A leader was deposed by its own load, for ever

**Found by** the developers (models), in [258](../decisions/258-congested-leader-and-live-owner.md): with a dead follower and the leader's link at
20 KiB/s, a read never ended. After an unrelated change of message sizes, CI showed the same at 24 and 28 KiB/s.

## Cause

An upload filled the link, so heartbeats came 2 s apart, and the leader stepped down after 1.5 s. That failed the upload.
No election succeeded until the link had drained: a pre-vote was repeated after 100 to 200 ms, and grants for an earlier one
were ignored. The host then repeated its upload.

The second part needs no congestion. Voters with a round trip of over 200 ms could never elect a leader.

## Fix

- A repeated pre-vote counts the grants of the earlier ones.
- The time until a step-down doubles, up to 5.6 s, while step-downs are less than a minute apart and no other node
  has led ([374](374-flapping-leader-stalled-reads.md)). Safety never depended on it.

Extending the heartbeat timeout by the last round trip was built first. The round trip is short again after each election, so
the leader still stepped down every 12 s.

## Cost

After repeated losses of the quorum, a leader keeps its callers for longer. In the simulation the read of 512 KiB now
ends at ten rates from 12 to 32 KiB/s, after one to four minutes. At 8 KiB/s it does not end in ten.

## Tests

`CongestedLeaderTest` at 16 and 20 KiB/s, and `ElectsALeaderAcrossARoundTripOfHalfASecond`.
