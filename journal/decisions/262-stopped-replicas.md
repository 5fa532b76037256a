# Replicas that stop at an undecodable entry

## Problem

Such a replica paused its log writer, like one with a stalled disk. But a recovery response waits for the log's
sync. So an upgraded and restarted peer never recovered, and a rolling upgrade left the shard down until its last voter
was upgraded. The earlier test restarted both outdated followers at once, and so missed it. A leader that stopped also
kept its leadership, although upgraded followers could have served.

## Options

| Option | Result |
|---|---|
| Respond without the sync | The reported position could be lost in a power cut, and no candidate would reach it. |
| Keep accepting entries | They are never applied, so the log grows in memory without bound. |
| **Finish the pending writes, and accept no more entries** | Chosen. The replica still votes and responds, but steps down and does not campaign. |

If a stopped replica has the longest log and its vote is needed, the shard waits for its upgrade.
