# 2340: A returning node used several times `node.memory`

**Found by** an independent tester, whose part was the limits, and by a review of the design.

**Symptom.** With `node.memory` at 256 MiB, a node missed 4 million chunks and returned while a host wrote 4 million more. The tester saw it reach 1,245 MiB, and its leaders 516 to 634 MiB.

**Cause.** A follower acknowledged an entry once it was durable, so its leader sent the backlog as fast as the link allowed. The follower kept it in memory, and copied it into each checkpoint.
A leader kept 128 MiB for each group with a responsive follower, with no limit on the sum, and a follower that received a snapshot counted as responsive although a spill file had its entries.
The node's budgets summed to 30/16 of `node.memory`.

**Fix.** [A follower that lags](../../docs/development/consensus.md#a-follower-that-lags) has the rules, and [the architecture](../../docs/development/architecture.md#bounds) the bound.

| Option | Verdict |
|---|---|
| Only pause the follower's writer, as both reports proposed | Not enough, by reasoning: each group's window of 32 MiB still arrives, and a node has hundreds of groups. |
| Only drop requests at the follower | Rejected on paper: the leader would send its whole window again after each probe. |
| A small window for all entries | Rejected on paper: a follower that is briefly behind would miss attachments, and the pacer would not see it. The small window applies only to committed entries. |
| A snapshot when the leader's memory is full | Rejected on paper: the reconciliation after it slows the follower, which then needs the next one. The spill file that followed snapshots now serves any responsive follower. |

The first version kept that file for 20 s for a follower that had just died, and three existing tests then saw no snapshot. The second dropped it at any silence, which would cost an overloaded node a snapshot for each stall. Now a follower earns the 20 s with its first acknowledged batch.

**Result,** one run each on four cores of a busy machine: the peaks of the two leaders and the returning node were 617, 423 and 712 MiB before, and 314, 249 and 256 MiB after. They include up to 20 MiB of filters.

**Cost.** The budgets shrank. In 64ths of `node.memory`: requests of hosts from 16 to 12, the key-value store from 16 to 10, the chunk index from 12 to 10, the read cache from 6 to 4, write buffers from 4 to 2, and log entries from 32 to 6.
Upload credits and received attachments are unchanged. A leader of 0.4.0 still sends its full window, which a new follower drops once its memory is full.

**Tests.** `RaftSlowFollowerTest`, and `test_a_returning_node_keeps_its_memory_limit`.
