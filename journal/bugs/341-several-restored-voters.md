# Restored voters, old membership changes, and a sole voter's last frames

The developers (models) had recorded three gaps in [260](../decisions/260-enlarged-quorum.md) and [032](../decisions/032-shared-raft-log.md).

## Four restored voters of five

They formed an enlarged quorum while the current voter was paused for 3 s, and then overwrote it with health `ok`.
Release 0.1.0 would have waited. But from the logs alone, this is a site power cut with one absent node, which must not wait.

So the node now uses what a restore of its data disk leaves in place. It raises a generation number on its first disk, and
then in its state directory. A lower number on the disk proves a restore. Giving such a voter no vote would break the promise to serve with
one restored disk and one absent node, so an enlarged quorum may contain one. That only removes quorums, so the models still cover it.

If the state directories are restored too, the four still continue. The fifth then detects the fork
([340](340-restored-first-node.md)), keeps its state, and health is `degraded` until the operator chooses a history.

It costs two small synced files at each start, and every 2 s under load.

## An upgrade during a move

Release 0.1.0 committed a change with a majority of the new voters only. If the old number was even, that may be half of
the old voters, which shares one voter with an enlarged quorum: perhaps the restored one. A candidate whose log has no
term of this release, and an even number of voters, now needs recovered votes. The logs of 0.2.0 look the same, so a
group of four needs all its voters at the first start after the upgrade.

## Damage to a sole voter's last frames

It passed as a torn write, and no peer could restore the entries. A frame with a sole voter's record is now followed by a
sync marker in another file, before the record counts as durable. A following frame would have been cheaper, but
damage to adjacent blocks takes both. Commits of a pool of one node, and of chunk shards with one replica, need one more sync.

## Tests

`test_four_restored_voters_wait_for_the_paused_current_one`, `RaftFiveVoterForkTest`,
`LogsOfAnEarlierReleaseFormNoEnlargedQuorum` and `SoleVoterTellsDamageToItsLastFramesFromATornWrite`.
