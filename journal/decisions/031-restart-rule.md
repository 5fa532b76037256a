# The restart rule, without disk identities

## Problem

Raft assumes that a disk keeps what was synced. A node that returns with an empty, damaged or
restored disk has forgotten votes and acknowledgements, and can help to elect a leader that lacks a
committed entry. A restored disk cannot be recognized locally. `docs/development/consensus.md` states the rule.

## Departures from the starting design

**No disk identities.** The plan was to give an empty or damaged disk a new identity that rejoins as
a learner, and to use the rule for restored disks only. But an empty disk is the oldest possible
copy, and the rule runs at every start anyway. One mechanism now covers all three cases, members are
plain node ids, and the control group takes no part. It also answers how an empty node tells a new
pool from a wiped disk: it need not. The costs:

- A new group needs all of its first voters once.
- If two of three disks are wiped together, the rule alone would continue silently from the third,
  which may lag. So responses say whether their disk is known to have lost state, and a majority of
  such disks waits for the operator. A first voter that has never written counts as such a disk, so
  the random test takes that operator step too. At first the step trusted the replica's own report.
  A mutation that sends every lost disk to the operator then passed the host test, and the core test
  until seed 205. Both tests now require a second such disk, and detect it within 4 seeds.

A replica still records that it started empty or damaged until it has caught up, so that
`confirm-disk` can refuse.

**A recovering replica accepts entries.** Its responses carry a flag and count in no quorum. If it
ignored the leader, the replacement for a dead node could not even receive its snapshot, because its
recovery waits for that dead node.

**A silent voter is removed before its successor is promoted**, for the same reason. Two voters
tolerate no failure, but nor do four with one dead.

## Wrong guesses

- *The leader can clear a replica once a quorum without it confirms the leader.* With five voters
  that would end the wait for one dead node. It is unsafe: the replica may have voted for the silent
  node in the next term, and would vote in that term again.
- *Asking the voters of the newest membership is enough.* Two cases break it. A removal that is not
  yet committed must not excuse the removed node, which may lead a later term. And with voters A and
  B and learner D, A and D commit D's promotion without B; a restored A asks only B, which knows
  nothing. So one of two voters asks the learners too. `BUG_NEVER_ASK_LEARNERS` shows the loss.
- *The vote floor is the highest reported position.* A learner can hold an entry that the leader
  sent and then lost in a power cut. No candidate could reach that floor. Only voters set it now, and
  a new voter counts toward a commit only once its log says that it votes. A replica that stays below
  its floor with no leader also asks again, since the entry may have been replaced.
- *A removed replica can stay silent until it has a snapshot again*, since the asker also asks
  whoever contacts it. That holds while no replica exists on the node. But the whole-system simulator
  found a deadlock: a sole voter restarted just after adding such a node as a learner, and waited for
  its response. The random core test had neither removals nor groups under three voters; now it has
  both. A rejoining replica responds with the memberships from its tombstone, and does not count for
  one in which its deleted log voted.

The extended random test then found two more faults. Replacing a silent voter of two passed through
a membership of one, where a single restored disk lost a commit; that step is no longer taken. And
the first fix above, which never counted a rejoining replica as a voter, stalled a group after a
voter was restored to a copy from before it rejoined. The first guess for that stall was a promotion
on a late acknowledgement of the deleted replica. It was not the cause, but is possible, so a leader
now ignores responses from before it added the node.

The worst fault appeared in only 3 of about 85,000 seeds, twice with no disk fault at all. A voter
missed its own removal and kept campaigning. A node that had left later and was rejoining took that
voter's membership for the newest, completed its recovery, and elected it. Deleting a replica is a
lost disk too, and it happens on many nodes. So the tombstone keeps the term and the memberships, and
a rejoining replica's recovery needs a committed membership that is newer than those. Requiring a
snapshot instead was tried first, and stalled a group of two in 1 of about 215,000 seeds.

Last, the whole-system simulator cut all power just after a removed replica was deleted. The removal
had committed, but no disk said so, and the recovery waited for the deleted replica. A membership is
now reported as final only when a majority has synced its commit index.

## Models

`models/check` finds no violation in `raft_restart.pml` (3 voters, 2 terms, 2 entries, one restore and
one power loss: 3,993,279 states) or in `raft_membership.pml` (5 nodes, 4 changes: 1,104,671 states).
Each of their nine weakened variants fails. Elections and membership changes are modelled apart; only
the random tests combine them.

Two parts of the rule are redundant within those bounds. Keeping the vote of a restarted peer breaks
nothing, because the peer adopts the term as voted in. Keeping its match index loses no entry either,
because the floor covers it; but an entry then commits with one real copy, which the model now
asserts against. The code forgets both.
