# 1440: Small groups lost committed entries without a report

[1104](1104-emptied-successor.md) used the shard map to guess whether one of two voters had removed the other. It left four cases open. All four
reproduce in `restart_rule_test.cc`, and a new random test found four more of the same kind. In each, every disk with a committed entry has lost state and its
node knows that, yet an outdated voter was elected and no loss was counted.

## The change that one of two voters commits alone

| Option | Result |
|---|---|
| More rules on the map | The map can be older than the change, or newer than its reversal. |
| The removed voter acknowledges its removal | It then has a log in which it cannot campaign. A restored successor would wait for it forever, so it would have to lead without being a voter. That needs exceptions in elections, proposals and membership plans. Not built. |
| Both voters first commit an announcement | Built. It costs one entry for each move of a sole voter, and changes no election. |

The announcement lists the leaving voter as a learner too. Release 0.3.0 accepts such an entry, so it needs no feature level. The rule on the map now
applies only at level 0, where a leader of 0.3.0 may exist, and goes with that level.

A promotion by one of two voters and the learner now needs both voters. That costs little availability: a leader of two steps down 0.7 s after its peer
falls silent, long before the control plane replaces that peer. The rule also governs elections, however. If voter 1 of {1, 2} fails for good before
2 and 3 learn that the promotion of 3 has committed, they elect no leader, whereas they did before. That window is about one tick, and just before it the
group of two tolerated no failure either.

## What the random test found

`SmallGroupsLoseNoEntryUnnoticed` moves a group among one to three voters, and empties or restores any disks. It accepts a wait or a counted loss, and nothing else.

| Case | Cause | Fix |
|---|---|---|
| One voter is emptied and another restored. | Each rule counted only its own kind of loss, so neither found a majority. Found by reading, while writing the test. | Both count both kinds. |
| A restored voter awaits an entry, and its only holder is then emptied (seeds 363, 6007). | Only the first recovery of a process counted a loss. | Later ones do too. |
| A restored node learns of a newer membership without it, whose majority is lost (5863, 6647, 9363). | It finished its recovery, and campaigned with its own older membership. | It counts the loss. |
| The same for an emptied initial voter, with its bootstrap membership (6805) | | It reports the lost majority. |
| The successor's replica has been deleted (22585). | A tombstone overrode the evidence of a removal. | It overrides only the map. |

Two further failures were errors of the test: it dropped the mark of a restore at a snapshot, and restored a disk from before the bootstrap as a new one. After the fixes, 30,000 seeds pass.
`models/raft_membership.pml` now shrinks a group to one voter, and finds a violation without the announcement.

The system test `test_restored_and_emptied_voter_of_two_wait_for_the_later_nodes` fails before these changes: two of five nodes elected leaders with the history from before the growth.
No system test shows the announcement, because the map hides its absence except in windows of milliseconds.

## What remains

A change that a leader of 0.3.0 has committed alone leaves no trace on the other voter's disk. A sole voter whose restore is not recognized returns to its backup, as it always has.
