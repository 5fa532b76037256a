# A missed election discarded an intact replica

**Found by** our own CI runs, and by a reviewer (a model) who judged the change of the test in [430](430-two-races-in-ci.md) weaker.

**Symptom.** Nodes stop, and their leaderships move. The operator accepts a loss on a replica that lacks a row and the last election.
When the intact replica returns, it is rebuilt from the damaged one, and the row is gone.

**Cause.** After an accepted loss, any fork discarded the returning replica. The operator has given up the changes that the leader
lacks, but here there were none.

**Fix.** Each replica stores the index of the last entry that changed its rows or membership. If the leader has that entry, the
forked replica drops only its log, and continues from the last common position. The comparison then reports the difference as usual.
That position needs the start of each term, so a founded group now begins with a term record too.

**Failed attempt.** Rewinding over the first entries of terms needs no stored index, but a metadata leader also commits a
`StartTermCommand`, which usually changes nothing.

**What remains.** A replica with a real change that the leader lacks is still rebuilt, with no copy kept, as the operator accepted. That includes each
command of a chunk shard, and the control group's record of a planned stop. The runbook allows the command only if the absent node is gone for good.

**Cost.** One optional field in `Ra`.

**Tests.** `test_election_that_the_damaged_replica_missed_discards_no_intact_one`, and for the opposite case
`test_replica_that_returns_with_changes_whose_loss_was_accepted_is_rebuilt`. The setup of 430 stops the nodes again.
