# A restored first node led alone

An independent tester (a model) grew a pool from one node to three, and restored the first node from a backup that
preceded the growth. Two nodes led one term, and committed files disappeared with health `ok`.

## Cause

The restart rule asks the voters that the logs name, and the restored log named only its own node. So the control
replica led at once, polled its own node, and thereby confirmed the old map for all other shards. When the true leader
arrived, the two logs had equal terms at equal indexes, and Raft took them for one log.

Confirming the map from outside would not have sufficed. With the current map, the node opens the same one-voter logs.

## Fix

| Layer | Covers |
|---|---|
| A sole voter's recovery also asks the nodes that the map assigns. | An old log under a new map |
| Heartbeats carry the map version. A sole control voter waits for each node of its map, and for any newer map that it hears of. A node that is not polled sends its map to a peer that has an older one. | A backup that names some other node, or running peers |
| With no other node in its map, it listens for 1 s before it opens. | A restored or reinstalled machine with running peers |
| The state directory records the highest node id ([341](341-several-restored-voters.md)). | A restored disk while all peers are down |
| Fork detection | The rest |

The rest is a whole machine that returns from before the growth and reaches no other node. It equals a pool of one node
that restarts, so no rule can make it wait. What hosts write to it then is lost when the operator discards its history.

Positions cannot detect that fork: after a cold backup, the node leads the next term in both histories. So the first entry of a
term now holds a random number, and the applied state keeps the last 64. The first design always stopped the follower. But
the forked node may have the higher term, and would then stop both current replicas as it tries to add them. So a sole voter yields.

## Cost

A pool of one node starts 1 s later. The first node of a pool of two waits for the second, or for `confirm-disk`, and so does
a sole voter for the other node of a move. Probes carry up to 1 KiB more.

## Tests

`tests/system/test_restored_history.py` and `tests/unit/raft/fork_test.cc`.
