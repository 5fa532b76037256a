# One cut link made other hosts read old bytes for 7 s

An independent tester of the history found this. The link from a writer to one of three nodes dropped packets. After the writer's `fsync` and `close`, new opens on another host
returned the old bytes for 6.8 s, for each file whose leader was that node. With a cut in both directions, they did so for 1.8 s in some rounds.

## Causes

1. A leader took an owner for absent after 1.8 s without a reply on its own connection. Only the host can start a relay, which takes about as long. So the bytes of a read depended on a race of two timeouts.
2. Any received byte ended a silence. A node whose ping is unanswered sends a probe every 0.375 s, so the host noticed nothing until the node closed the connection after 5 s.

## Fix

1. A recall without a direct reply after 0.3 s is also sent through every node (`ForwardRecallRequest`). Any reply counts as the owner's, so the read waits until the host has bypassed the link and committed.
   An owner that was silent before gets one such round for each recall, where one failed direct call sufficed.
2. A probe is marked in its header. It ends no silence, and makes its receiver send a ping.

| Option | Why not |
|---|---|
| A longer timeout | The race remains, and every read of a dead host's file waits longer. |
| Ask the other nodes whether they hear the host | An owner that answers a recall with an error, as after a failure of its journal, would block readers for good. |
| Ask only the shard's followers | Any node can be the relay. |
| Count an unanswered ping as silence, whatever arrives | On a slow link a pong waits behind large replies, and the connection would fail. |

These were rejected by argument; none was built.

## Cost

A read of a file whose owner is dead sends one small request to every node for each recall, and five for the first. A slow node delays that read, up to the old timeouts.
If a node reaches the owner but no relay forms, the read waits until the link heals.
No format changes. A node of 0.4.0 forwards nothing, and a leader of 0.4.0 keeps the bug. If either end of the link runs 0.4.0, a one-way cut is still noticed only after 5 s.

## Tests

`CutLinkTest` cuts each link in each direction, also with a delayed bypass and an owner that was silent before. `RelayTest.BypassesAOneWayCutAlthoughProbesArrive` covers the detection. Both fail without the fix.
The tester's case now gives 0 outdated files of 24, with a cut in one direction and in both.
