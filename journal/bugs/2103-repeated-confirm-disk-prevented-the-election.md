# A repeated `confirm-disk` prevented the election

An independent tester of the operator's tools repeated `confirm-disk --accept-data-loss` for as long as `status` asked for it, with 200 ms of delay before the survivor. After 20 s, 0, 0 and 3 of 9 shards had a leader. With no delay, it also failed 1 of 32 runs of `test_either_history_can_be_kept_although_their_splits_differ[False]`, in which one shard had counted 39 losses.

**Cause.** A confirmed replica reported `majority_lost` again as soon as it refreshed its vote floor. Each confirmation then counted another loss, and raised the term. The survivor learned each term from a refused pre-vote, which doubled its election delay. Once that exceeded the interval of the commands, each of its pre-votes was outdated. Each command also restarted the pool's recount.

**Fix.** While a running voter has the vote floor, a recovered replica reports no lost majority, and a confirmation skips it: it already votes for that voter. A command that changes no replica records a loss only if it is the process's first, which the restore from before a growth needs, or if GC asks for one.

**Wrong guess.** The first form recorded no loss in any later command that changed no replica. But GC can find lost entries long after the first loss, and its remedy is that command on any node.

**Tests.** `RaftConfirmDiskTest.RepetitionCountsNoFurtherLossWhileTheElectionIsDelayed` and `test_repeated_confirmation_records_no_further_loss`. With the tester's script, 9 of 9 shards have a leader.
