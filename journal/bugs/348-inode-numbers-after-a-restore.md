# A restored pool reused inode numbers

An independent tester (a model) restored all nodes from one backup. A new file got the number of a lost one, and a host's
pending write to that was exported into the new file's bytes.

Serials were skipped only when an operator accepted the loss of an empty or damaged disk. A replica that has recognized its
restore ([341](341-several-restored-voters.md)) now counts a loss by itself if a majority reports the same. It does so only once all voters
have responded, so no absent replica is later rebuilt because of it.

Two testers of that fix (models) found gaps. "All voters" were those of the restored logs: three nodes from before a growth continued
alone, and their counted loss made the two current nodes rebuild their replicas. A restored majority now waits for the newest map and its nodes, as a sole
voter does. A first version forgot the restore once the responses were complete, and the repeated recovery of a replica that is behind its vote floor then asked
only the old voters. The cost is that it waits for any dead node of the map. And `confirm-disk` on a restored disk skipped nothing; it now needs
`--accept-data-loss`, and counts one.

Numbers are still reused if the state directories are restored too, or if one backup is restored twice. Deriving serials from the clock would
cover both, but would give every pool numbers beyond 32 bits.

Tests: `test_pool_that_is_restored_as_a_whole_reuses_no_inode_number` and `test_nodes_from_before_the_growth_keep_the_current_history`.
