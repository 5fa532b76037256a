# One slow node delayed commits by up to 29 s

**Found by** an independent tester (a model). With one node of six at 1 MiB/s under load, commits took 11 to 29 s in 5 of 15 faults.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| A slow leader measures its peers across its own link, so they can seem congested, and it refused to transfer to them. | A leader that is marked as slow ignores that verdict. | `OnlyASlowLeaderTransfersToAPeerThatSeemsCongested` |
| A call that had been repeated on the slow node waited for its doubled timeout, 15 s in the test, although another call had found the new leader. | It then leaves at once. | `LeavesASlowNodeOnceAnotherCallHasFoundItsSuccessor` |
| Each stall of most nodes in the last minute added four rounds to the detection, without a limit. | A node that is slow in every round for 5 s is marked. | `StallsOfAllNodesDelayTheMarkOfASlowNodeByThreeSecondsAtMost` |

With the first two fixes, 14 of 15 faults stayed under 10 s, on a machine with a load average of about 100 on 32 cores. In the other,
commits took 13.6 s: the mark came after 14 s, and the leaders moved within 0.6 s of it. That run did not log its probes, so the
third cause is inferred. Six pauses of all nodes did prevent a mark for over 6 s on a real cluster.
With all three fixes, the seed that had failed passed its 7 faults, with commits of at most 6.9 s.

## Cost

On a pool whose nodes all stall, a healthy node may be marked sooner.

## What remains

- Probes mark at most a third of the nodes, and a recovered node keeps its mark for 30 s. `test_known_issues_nodes.py` shows it.
- A round waits for the larger probes of other suspects, which the slow node may have to send. That delayed one mark by about 3 s.
