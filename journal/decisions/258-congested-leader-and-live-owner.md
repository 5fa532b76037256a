# A congested leader took a live owner for silent

Of seeds 700,001 to 800,000, one failed: in 717338 a renamed file was absent on another host, although both hosts were connected.
The metadata leader's link was slow, and a second node was dead, so no follower could replace it. The owner's first reply to
the recall took 1.06 s. The second took more than the 1.8 s after which an owner is silent, and the read returned the committed state.

| Option | Outcome |
|---|---|
| A longer timeout | Rejected: it slows every read of a dead host's file, and a slower link exceeds it again. |
| No verdict while the node is marked as slow | Rejected: the node was never marked. |
| No verdict while requests of the owner arrive | Rejected: an owner that only uploads sends none. |
| A read barrier after each 450 ms of waiting, whose duration does not count | Chosen. The followers' replies cross the same link. An owner that answers within its 300 ms causes no barrier. |

The test limits the leader's link and kills a follower. Without the barriers it reads the old content at 24, 28 and 32 KiB/s, and the new
one at 40 KiB/s and above. With them it reads the new content at all those rates. At 16 and 20 KiB/s it does not end in 600 simulated
seconds either way: one simulated packet then takes 0.8 s or more, on a link that every majority needs. Two earlier versions
of the test passed without the fix: one with all nodes running, and one in which other hosts filled the link.

A shard with one voter has no follower to ask, and there the test still read the old content. The host that waits for the
read is always present, and its replies cross the same link, so each barrier is followed by a ping of that host.
