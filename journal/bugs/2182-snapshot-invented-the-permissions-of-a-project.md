# A restore opened a scratch or nested project to all users

**Found by** an independent tester (a model) of the administrator's tools. The manual's `cp -a` from a snapshot changed a live project root of mode 2770 and owner 2000 to mode 2555 and owner root.
Its owner could create nothing, and everybody could read its files.

**Cause.** A snapshot keeps no version of a project that it omits, so the shard invented a directory of root with mode 0555.

**Fix.** From node level 2 on, a change of a root's owner, mode or extended attributes saves the previous ones for all snapshots of the shard. The empty directory shows those. Earlier snapshots have no such record, and show mode 0700.

The mirror invented the same directory. It now copies the recorded one, and each run compares all omitted roots, since their changes leave no version. Below node level 2 it keeps mode 0555, because `mirror verify` would otherwise report each existing copy as different.

**Rejected.**

| Option | Why not |
|---|---|
| Show the live attributes, with no new format | A snapshot would change. Hosts cache its attributes for a day, so a restore could still undo a later restriction. |
| Version the root's inode for the surrounding project's snapshots | The root's shard does not know that project. Each created file also changes the root, so that costs a version for each snapshot. |
| Copy all roots at each cut | Up to 16,384 rows for each snapshot, although permissions rarely change |

**Cost.** The fix needs node level 2, because replicas of 0.4.0 would not write the rows. While a shard has snapshots, each write of a root reads its stored row once more, and each deletion of a snapshot scans the saved rows.
Only root can list the empty directory of an earlier snapshot, and a restore from one still takes the live root from its owner.

**Test.** `test_omitted_root_has_the_permissions_of_each_snapshot` fails on 0.4.0. `RowVersionsTest.OmittedRootHasThePermissionsOfEachSnapshotFromLevel2On` compares 2,000 random changes, snapshots and deletions with a model.
