# Removing the node that had accepted a loss ended `data_lost`

**Found by** an independent tester (a model). With `--replicas 1`, health was `ok` after `node remove` of the emptied node, while files gave `EIO`.

**Cause.** The pending audit and recount are stored only on the node that accepted the loss.

**Fix.** A node that is being removed records them on a remaining node (`node.RecordLoss`) before it answers the control leader's poll. It repeats a failed attempt at the next poll.

**Cost.** One new method. Both nodes audit until the removed one stops.

**Replaced** by [621](621-loss-in-the-control-group.md), because a node that was down transferred and reported nothing.

**Test.** `test_health_stays_degraded_after_the_node_that_accepted_a_loss_is_removed`.
