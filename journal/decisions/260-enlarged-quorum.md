# Restarting without one node

## Problem

After a site power cut in which one of 12 nodes did not return, the pool stayed down until `confirm-disk` had run
on eight nodes. A node that died during a rolling restart had the same effect. Under the rule of
[031](031-restart-rule.md), a restarted replica counted in no quorum until every voter had answered.

## Options

| Option | Result |
|---|---|
| Three voters with a weaker rule | Impossible: an entry's two copies may be on the absent and the restored disk. |
| Five voters, and recovery from all but one | Two leaders in the model. X votes for L, is restored, recovers from three voters that missed the term, and votes again. |
| Witnesses | With positions alone, an entry can commit with one copy. With whole entries they cost the messages and syncs of a voter. |
| **Five voters, and recovering ones count in a quorum of ⌈n/2⌉ + 1** | Chosen. It shares two voters with every majority, and at most one of those is restored. It needs no clock and no new stored state. |

## Where the first design was wrong

Its model checked safety only, for three to five voters and one restore.

- **A single failure could stop a group for good.** An uncommitted change needs a quorum of both memberships, and
  a removed voter was never to receive its removal. From four voters to three, that needs all three others, and every
  move in a group of three takes this step. The model's counterexample for sending the removal needs the removed
  voter to campaign. So it now receives and acknowledges its removal, and does not campaign. It must then never have the
  longest log, or it would refuse every candidate, so it receives only what a quorum of the others has.
- **A learner could campaign with a promotion that no other node had.** Leader X of {X, A, B} sends it only to N,
  votes for N, and is restored. It recovers from A and B, which know neither the promotion nor N's term, and votes for B
  in that term. N's delayed request then gets A's vote: two leaders. The old rule had the same hole. The model missed it
  because the joining node was no candidate. A learner now receives its promotion only once a quorum of the old voters
  has it. Asking all learners instead would let a dead learner delay every recovery.
- **Two voters have no enlarged quorum.** One of two promotes a learner without the other. After its restore, both
  together know nothing of that change.
- **Acknowledgements keep their eligibility too**, not only votes. The leader kept one flag for each follower. A late
  response of the process before a restore cleared it, and so made the restored process's acknowledgement count. The
  old rule had the same hole if the recovery request was lost.
- **The vote that a recovery adopts is written.** It used to need no write, because the next recovery would adopt it
  again. But the next process now votes before it recovers, and by then another disk may be the restored one.
- **The vote floor stopped the four others** if all five recovered, and the only one with the last entry then died.
  A replica now votes below its floor as if it had restarted. The first version did so at once. The data loss tests,
  which restore five of six nodes, then lost entries that the sixth still had. So it waits until the reporter is silent
  or has lost the entry. The second version forgot that every peer is silent before its first heartbeat.
- **A candidate can now recover during its campaign**, and find itself behind its floor. It stayed a candidate, and
  refused all pre-votes. The random test found that at seed 1,316. The first guess, a stale reporter, was wrong.
- **A voter that holds its removal sets no vote floor.** In 1 of about 190,000 random seeds, both remaining voters lost that
  entry in turn, and then nobody who could campaign reached the floor. The model then lost an entry, because it let a leader
  propose its own removal. The membership plan never does that, and the core now asserts it.
- **A snapshot's marker assumed that a majority can commit.** If the receiver is the fourth voter of an enlarged
  quorum, the snapshot would have waited for the marker's timeout of 10 s. It now uses the core's quorum test.

The design also had a switch in the shard map for upgrades. 0.1.0 cannot connect to this version, so there is none. One
gap remains that a switch would not close: 0.1.0 commits a removal without the old membership. A pool that is
upgraded during such a move, with a restored disk and an absent node, could lose the entries since then.

## What became weaker

With several restored disks, which the promise does not cover, the old rule still lost nothing if it waited for one
current voter. Now four restored voters of five continue if the fifth does not answer within about half a second.

## Checks

| Check | Result |
|---|---|
| `raft_enlarged_quorum.pml`, up to four voters, with seven weakened variants | 3.8 million states; 36 s in all |
| The same with 5 voters, 4 to 5, and both cases of 5 to 4; not in CI | 44, 15, 30 and 40 million states, no violation |
| 12 mutations of the rules | Each fails a directed unit test |
| The core's random test with 4 to 6 voters, 128,000 seeds | No failure |
| The simulator, 24,000 seeds | 3 failed, as follows |

Two seeds restored a disk image from before the node had rejoined, which is an empty disk, so the wait was right; the
fault now starts later. In the third, health was `ok` while a restored replica still awaited its snapshot, so the
schedule wiped the other holder. A follower now counts as catching up until its log matches the leader's.

`bench/restart_benchmark.py` ran three times, with 12 nodes and two hosts on four cores of a busy machine, on tmpfs.
After a site power cut without one node, new files in 64 directories were committed and verified 3.2, 3.6 and 3.2 s
after the start command. Each step of a rolling restart with a dead node took 2.0 to 3.3 s. Both include the workload.
