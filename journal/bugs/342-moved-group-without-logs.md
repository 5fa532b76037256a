# A moved shard never recovered from the loss of all its logs

An independent tester (a model) emptied the disk of an added node in a pool with `--replicas 1`. Its chunk shards never
had a leader again, despite `confirm-disk --accept-data-loss`.

An empty replica learns its membership from the first map, or from a leader. After a move it had neither, and
`confirm-disk` acted only on voters. The same held for a moved group of any size, and for a voter that lost its disk during a move.

A replica with no vote and no leader now asks all nodes that the map assigns. If none has a log in which it votes,
the one with the most recent log reports `majority_lost`. After the operator's command it commits a membership of
itself, and the reconciler adds the others. Only one node may do so, or two commands would found two groups.

Tests: `test_moved_sole_voter_serves_again_after_an_accepted_loss`, `MovedGroupWithoutLogsIsFoundedOnceTheLossIsAccepted` and
`LearnerContinuesTheGroupIfItsVoterLosesItsDiskDuringAMove`.
