# A pool of one node stayed unavailable after an interrupted `node add`

**Found by** the simulator: kernel seed 3083 of 4814538e never ended. About one kernel seed in 3,000 failed so.

**How it showed.** The only node committed the addition, and was killed before its reply arrived. After its restart no shard had a leader. With real processes, a repeated `node add` timed out after 15 s.

**Cause.** A sole control voter that restarts [waits for every node of its map](../../docs/development/consensus.md#sole-voters), because its disk might be from before the growth. The new node could not start, since
`node add` writes its files from the reply, and only a leader replied.

**Fix.** While `node add` waits for the leader, it asks the nodes for their maps every 3 s. A map whose latest node is the requested one serves as the reply. Nodes have only committed maps. The simulated operator calls the same function.
The rule for restarts is unchanged.

**Wrong guess.** The first test passed without the fix, because it killed the node before that had stored the new map.

**Test.** `test_node_add_can_be_repeated_while_the_sole_voter_awaits_the_new_node`.
