# A restored pool reused inode numbers

An independent tester (a model) restored all nodes from one backup. A new file got the number of a lost one, and a host's
pending write to that was exported into the new file's bytes.

Serials were skipped only when an operator accepted the loss of an empty or damaged disk. A replica that has recognized its
restore ([341](341-several-restored-voters.md)) now counts a loss by itself if a majority reports the same. It does so only once all voters
have responded, so no absent replica is later rebuilt because of it.

Numbers are still reused if the state directories are restored too, or if one backup is restored twice. Deriving serials from the clock would
cover both, but would give every pool numbers beyond 32 bits.

Test: `test_pool_that_is_restored_as_a_whole_reuses_no_inode_number`.
