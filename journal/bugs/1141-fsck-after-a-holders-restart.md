# `fsck` reported temporary copies as a problem after a restart

**Found by** an independent tester (a model): beside a slow node and just after a restart, `fsck` reported 433 chunks with four copies, and exited 1.
The audit after `gc --wait` was clean.

**Cause.** [415](415-fsck-with-a-slow-node.md) and [425](425-fsck-with-two-replicas.md) listed two conditions under which a replica that is no holder has copies: a holder
is marked as slow, or the shard has more base voters than holders. But extra voters also receive the bytes while a holder is silent, stopping or recovering, and
they keep them after any of these conditions has ended, until the holder has repaired its own. A leaving replica keeps its copies too. No copy was lost or left over.

**Fix.** The conditions are gone. A copy on any replica of the shard that is no holder counts in `unsettled_chunks`. A copy on a node without a replica,
or of a chunk that the index lacks, is still a problem.

415 rejected this because `fsck` would not show a copy that is never dropped. Since 425 it does, as `unsettled_chunks`, and the simulator, the history audit
and `assert_consistent` require 0 after `gc --wait`. `DataLossTest` now does so too.

**Test.** `UnsettledAuditTest.CopiesOfExtraVotersAreNoProblemAfterTheRestartOfAHolder`. Without the fix, the audit reports all 2,000 chunks as over-replicated, with no slow node.
`test_fsck_is_clean_just_after_a_restart` fails on 0.3.0. With five nodes, a writer, restarts and slow links, 5 of 20 audits of 0.3.0 reported four or two copies, and none of 20 with the fix.
