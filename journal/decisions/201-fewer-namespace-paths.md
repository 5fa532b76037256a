# Fewer paths for rename and unlink

## Problem

Rename had five paths and unlink three. The simulator had no mutation for any of them, and 400 seeds passed with
one safety check removed. A host that died in `find -delete` blocked another host's directory and files.

## Decisions

| Path | Gain by itself | Verdict | Mutation, and the first seed that found it |
|---|---|---|---|
| Request | Required | Stays | `rename-before-drain` 18, `request-before-directory-records` 1, `change-unlocked-inode` 44, `read-before-create-reply` 2 |
| Record | `rm -rf`: 1.6x (122). Not measured for rename, which would otherwise drain the directory for each file. | Stays | `skip-namespace-locks` 1, `skip-target-locks` 1, `journal-colliding-rename` 2, `journal-rename-over-any-target` 1, `journal-removal-of-any-directory` 1 |
| Early rename | 43 to 49 against 33 to 34 frames/s (143) | Stays | `rename-early-before-sync` 72, `show-incomplete-entry` 6 |
| Unlink ahead of the directory's records | A full pool needs it to free space | Stays | `request-before-link-records` 1, a check that all requests share |
| Acquisition during a tree removal | The 1.6x above | Restricted | `acquire-shared-directory` 62 |
| Rename that releases its file | Measured only with four other changes (121) | Deleted | |
| The same with a commit that has no Prepare | Measured only with other changes (123) | Deleted | |

Deleting the last two has a cost. `hot_directory.py` with 16 mounts and 3 nodes, alternating, on 4 cores of a machine
with a load average near 300:

| | 0.1.0 | Without both, and with the same day's other changes |
|---|---|---|
| Files/s | 906, 1,006, 1,186 | 809, 820, 897 |
| Nodes, µs per file | 1,573, 1,386, 1,221 | 1,800, 1,751, 1,554 |

We accept it: the paths needed a second argument for GC safety, and a release that overlapped uncommitted records.

## Who may own a directory

We first meant to delete the acquisition, but the benchmark's gain is for a tree that the removing host has unpacked
itself. An inode now records its creator until any other journal changes it, and only such inodes are acquired. The
hive checks that for directories. A cached listing of such a directory is exact whatever became of its lease, so
acquiring no longer depends on a clock. Inodes that 0.1.0 created are never acquired ahead, and removing another
host's tree takes one request for each entry again.

## Workloads

The old workloads ran one thread of changes for each host and directory, as the kernel's locks would. The `conflict`
workload runs several, with no locks. Its first version had one uniform mix of operations, and missed
`change-unlocked-inode` and `read-before-create-reply` in about three minutes of seeds each. It found them once rounds
had narrow mixes, a thread polled for each new name, and every job ended by linking its files.

A crash at a random instant rarely follows a rename closely enough to lose an unsynced record. A new fault crashes a host
as soon as a workload reports a confirmation.
