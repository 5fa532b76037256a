# After a shard of a mirror lost entries, runs succeeded with files missing

**Found by** an independent tester of backups, on the unchanged programs. The operator removed the damaged snapshot, as `status` advised. Later runs exited 0, and the promoted pool lacked about half of 32 files. If a run came before the removal, neither `run` nor `promote` ever worked again.

**Cause.** A run took a missing snapshot of its base again from the live tree, and assumed that the two were equal. It looked only at the control group's list, so it also used a snapshot that a shard had lost.

**Fix.** A copy counts only if every shard retains its snapshot, or every shard's state names it. Otherwise the newest intact copy becomes the base, for `run`, `status` and `promote` alike.
A run after any accepted loss compares the whole live tree with the source, and also removes inodes that have lost their entries.

Reading the code showed two more cases. A root shard that had gone back in time chose an epoch that the other shards refused. And a restored mirror gave a new copy the name of a snapshot that the source still had.
The epoch now exceeds those of all shards, and the numbers in the names of both pools.

**Wrong guess.** Our first version removed a damaged copy at once. It can have files that no other copy has, so it now expires like an intact one, without displacing one.

**Limit.** A copy whose name the control group has lost is not used, even if all metadata shards retain it.

**Tests.** `test_a_mirror_recovers_from_a_loss_of_its_last_copy`, `..._only_copy`, `test_runs_continue_after_a_restore_of_either_pool`, and `test_mirror_model.py`.
