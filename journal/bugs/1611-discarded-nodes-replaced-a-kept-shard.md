# Discarded nodes replaced a shard of the kept history

In 1 of 11 runs of `test_either_history_can_be_kept_although_their_splits_differ[False]`, two files of the kept history lost a chunk each. The pool reported `data_lost`, and `fsck` named the files.

The three restored nodes were killed about 0.2 s after the later map had reached them, and one had not applied it yet. They restarted with `store.damaged`, and the test accepted their loss. The logs show for one chunk shard:

1. Three later nodes had its replica, but elected no leader.
2. Seven seconds after the restart, the first node led it with an empty log, in the first term of an accepted loss. The second node, which the later map omits for this shard, was a voter.
3. The later nodes found the fork, took their entries for given up, and rebuilt their replicas. The chunks were not adopted again.

**A defect that gives this result.** `RaftCore::ConfirmDisk` accepted a replica that had finished its recovery and was only behind its vote floor. It has no responses then, so it replaced the floor by an empty one.

1. The discarded nodes open the shard under the restored map, with the initial voters 1 to 3 and an empty log. Temporary logging showed this in 4 of 24 runs, all of which passed.
2. The later nodes report the voters 1 and 3 to 6. Nodes 1 and 3 are a minority of those, so they finish their recovery, with the later log as their floor.
3. If no leader has caught them up by then, `confirm-disk` counts a loss on both and discards the floors. They are a majority of the initial voters.

In a Raft test of these steps, node 1 leads with an empty log in term 4294967297, as in the failed run. The defect needs no split and no fork: two damaged voters of three that are each confirmed twice, before the election, also replace the log of the third.

**Fix.** `CanConfirmDisk` requires a running recovery. If the reporter of the floor fails, the replica starts one within 1 s, and a confirmation works again.
`ConfirmDiskKeepsVoteFloorOfRecoveredInitialVoters` and `RepeatedConfirmDiskKeepsSurvivingLog` lose a committed entry without the fix. The system test then passed 33 of 33 runs, but none of them reached step 3.

**Wrong guesses.** `MustBootstrapGroup` does not fit, because it would leave node 2 no voter. The loss also needs no missing response of a later node.

**Not established.** The failure did not recur with logging, so its cause is inferred. It is unknown why the three later nodes elected no leader for 5 s; the Raft test cuts the links between them.
`test_operator_can_keep_either_history[3-False]` runs the same procedure without splits, and did not show the loss in about 75 runs.

**A second window.** A replica behind its floor refreshes it every second, and each refresh begins without responses. A confirmation in that round trip discarded the floor of a running voter.
It is now skipped until the floor's reporter has left a refresh unanswered for 2 s (`ConfirmDiskKeepsVoteFloorUntilItsReporterStaysSilent`).
The first form counted from the reporter's last response, which is old while a leader sends a snapshot; a review found that. It also found that a confirmation without `--accept-data-loss` checked for a loss only before it acted, and could count one. A node that is silent for longer looks like the dead one whose loss the operator accepts.
That timeout did not cover a first recovery, and the rule of [bug 2101](2101-repeated-confirm-disk-erased-a-running-replica.md) has replaced it and its test.
