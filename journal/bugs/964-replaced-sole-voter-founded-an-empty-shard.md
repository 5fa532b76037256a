# A replaced sole voter founded an empty shard

**Found by** an independent tester (a model). With `--replicas 1`, a node from `init` started without its disk and its state directory. It served its shards as empty, and health was `ok`.
Files that were drained meanwhile became unreadable once the original disk was back.

**Cause.** Only the node's own directories showed that it had held replicas, and a sole voter has no peer that could object.

**Fix.** A sole voter of a metadata or chunk shard already waits for the control leader's confirmation. That now also says whether a GC epoch has finished, which needs every shard.
If so, an absent replica counts as lost, and its shard waits with `majority_lost`.

**Cost.** One more field in `node.Sync`. Such a node needs `confirm-disk --accept-data-loss`, as it already did with its state directory.

**Superseded by** [1100](1100-a-sole-voter-waits-for-a-bootstrap.md), which closes what remained. The first epoch ends about `gc_interval` after the pool's first write. Until then nothing is known. Nor is it if the replaced node was the control group's only voter, as in a pool of one or two nodes.

**Test.** `test_a_replaced_node_founds_no_empty_shard`. Its case without an epoch is an expected failure, as is `test_a_replaced_sole_control_voter_is_not_healthy`.
Two older tests emptied the only replica of a chunk shard and expected it to serve unasked, which is this bug: `SoleReplicaRecountsItsReferencesAfterARestoreOrAWipe`, and the reinstalled case of
`test_first_node_from_before_the_growth_joins_the_running_nodes`. Both now require that it waits, accept the loss, and then make all their earlier checks.

**Review.** An independent tester (a model) found that the reinstalled case of
`test_first_node_from_before_the_growth_joins_the_running_nodes` now accepted the loss of any shard. It first requires exactly one leaderless shard.
