# 1104: A former holder replaced an emptied sole voter

With `--replicas 1`, a shard moved to an added node, which then restarted with an empty disk before the former holder had deleted its
replica. The former holder was elected, and served the state from before the move. `status` showed `ok`, a drained file gave `EIO`, and
later writes gave `EIO` once the original disk returned. Release 0.3.0 has the bug: `test_a_former_holder_does_not_replace_an_emptied_node` fails there.

## Cause

A move passes through the voters {old}, {old, new} and {new}. The last change commits on the new node alone, and the old one never
receives it. So it reports {old, new} to the recovery of the empty disk. `HasLostMajority` counted one lost voter of two as a minority.

## Options

| Option | Result |
|---|---|
| One lost voter of two is always a lost majority | Not built. A two-node pool would need the operator after each replaced disk. |
| The change from two voters to one needs both | Not built. A leader of 0.3.0 would still commit it alone, and a silent voter could not be removed. A successor that is restored would wait for a voter that holds its removal and cannot campaign. |
| The response names the leader of its last term | Not built. It changes a message, and half of the shards of a two-node pool would still wait. |
| Use the map, because a leader shrinks a group to one voter only if the map says so | Built |

A voter of two that has lost its state is a lost majority if the map gives the shard one voter, or omits the other voter. The second
condition covers a group that has shrunk and grown again. An empty node starts with its seed map, so it first waits for the other voter's
heartbeat, and for any newer map that this announces. A recognized restore counts a loss under the same conditions.

The new node cannot have led if the old one's log has {old} as its committed membership, and ends in the term of the promotion. That
recovery needs no operator. If the old node knew that the promotion had committed, its response looks the same whether or not the new node
has led, so the shard waits.

`models/raft_membership.pml` never shrinks a group below two voters, and the random core tests restore no disk in such groups. So neither could find the bug.

## Not covered

[1440](1440-unreported-losses-of-small-groups.md) closes these cases.

- One of two voters and a learner can commit the learner's promotion. If both then lose their disks, and the map still assigns the other
  voter, that one is elected. A new learner's disk is empty too, so a rule for this would stop a group after a single lost disk.
- The map is no evidence if the group has shrunk and the map has assigned the removed voter again, which has received nothing since. Nor
  is it if both nodes have a map from before the shrink.

**Two further leads**, from a second reader (a model), neither reproduced. A restored disk counts as intact in `HasLostState`, so its recovery does not await the other voter's newer map.
And if a shard shrinks and then grows while the old voter is still leaving, that voter is assigned, so `MayHaveBecomeSoleVoter` is false.
