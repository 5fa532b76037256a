# A host's changes of names overtook each other

Two independent testers, of the history and of the client, found this by reading the code, and showed it with a `SIGKILL` of the mount.

- A job renamed three parts in a new directory, and then published a manifest in a shared one. Another host saw the manifest and only `part-0.tmp`, in 9 of 10 attempts.
- A job removed 100 files in listing order, and then created a marker. Another host saw the marker and 10 to 63 of the files, in 5 of 5 attempts.

## Cause

`NameOrder` knew only the changes whose fast path had registered them: an early rename, and a record on an inode with `is_acquired_ahead`. Neither a new directory nor the
inodes of `TreeRemovalDetector` have that mark. The replay had a third copy of the condition, `generation > 1`. Decision 1381 had left out new directories on purpose, but the manual made no exception.

## Fix

`NameChange` is the only way to journal or send a change of names. It now registers every such record, and every request that adds a hidden entry, and no path registers anything itself.
The replay adopts every record that changes a name. `setxattr` of a file that was acquired ahead is now ordered as `chmod` is.
[Decision 2201](../decisions/2201-one-order-for-all-changes-of-names.md) has the options and the cost.

## Tests

`NewDirectoryOrderTest` and `NameOrderTest.AMarkerFollowsARunOfRemovals` fail without the fix, in 22 of their 32 cases about order. The simulator's `sequence` workload creates files, directories, symlinks and links in
two new directories and a shared one, and removes runs of files. Without the fix, 1 of 150 general seeds reports `name order`. The history audit has a workload of jobs with markers, and a check of that name.
Both testers' cases now show no violation, in 10 and 5 attempts.
