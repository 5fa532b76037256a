# A sole voter waits for a bootstrap

**Problem.** With `--replicas 1` or one node, a node from `init` that started without its disks and its state directory served its shards as empty.
What was written meanwhile was lost when the disks returned. [964](964-replaced-sole-voter-founded-an-empty-shard.md) covered it only after the first
GC epoch, and never for the control group's only voter.

**Cause.** The first start and such a start read the same bytes, so no rule inside the node can separate them. The fact must come from outside, once.

**Fix.** The reconciler opens no absent replica of which the node is the only initial voter, until `node.Bootstrap` or an accepted loss arrives.
The GC-epoch test in the node is deleted. The control leader still sends its flag, for nodes of 0.3.0.

| Option | Result |
|---|---|
| Open the replica as damaged, and let the bootstrap confirm it | Rejected. The condition is stored, so a new node that restarts before the bootstrap could not be told from a damaged one. |
| Record the bootstrap in the control group | Rejected. A replaced sole control voter has lost that record too. |
| A marker that the bootstrap writes into the pool directory | Rejected. Pools of earlier releases, and copies of `admin.toml`, have none, so the command would be allowed there. |
| A permit that `init` writes and the bootstrap removes | Chosen: its absence is the safe state. |

**The command as a new way to lose data.** The replaced node logs the same line as a new one, so an operator will try `bootstrap`. It refuses without the permit.
With a permit from an early backup, it still refuses if any node is down or the pool shows chunks or a finished epoch. `status` uses the same evidence to say `majority_lost`.

**What remains.** In a pool of one node, no evidence survives the node. An operator who restores the permit and states that the pool is new gets an empty pool.

**Cost.** One more deployment step for these pools. `cluster up` performs it.

**Tests.** `test_replaced_sole_voter.py`. Its two expected failures are now ordinary tests.
