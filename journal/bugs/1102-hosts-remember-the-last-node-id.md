# Hosts remember the pool's last node id

**Problem.** A first machine that was restored from before the pool grew, and reached no other node, accepted writes. So did several machines that were restored together.
When the later nodes returned, the operator had to discard one history.

**Cause.** Nothing on those machines records the growth. The hosts had seen it, but kept it only in memory, and used it only to reject maps.

**Fix.** The journal's superblock, a file from `host add` and the hello carry the map's `last_node_id`. A host uses no node with a lower one, and a sole control voter that hears a higher one
refuses all hosts. An accepted loss already raised that id above every abandoned one, so it ends the wait with no new command.

| Option | Result |
|---|---|
| Compare map versions | Rejected: a restored node's version can overtake the real one (journal 765). |
| Stop the sole voter's Raft groups | Rejected. `confirm-disk` needs the control group and every shard leader to raise the id. Refusing hosts stops the same writes. |
| Let every node that hears a higher id refuse all hosts | Rejected. After each `node add`, a node can be a poll behind a host, and would drop all its connections. A sole voter is never behind. |
| Close open connections when a host's id rises | Not needed: a restore ends the node's process, and with it the connection. |
| A key in `host.toml` | Rejected: 0.3.0 refuses an unknown key, so the host could not be downgraded. |

**Cost.** 8 of the superblock's spare bytes, and one write of it for each added node. A new connection to a node that lacks the newest map waits for its next poll.

**What remains.** A host without a record of the growth can write to restored nodes, unless a host with one has reached a sole voter first. That keeps an expected failure in `test_known_issues_consensus.py`.

**Tests.** `test_restore_before_growth.py`.
