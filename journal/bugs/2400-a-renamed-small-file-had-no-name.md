# A synced and renamed small file had no name while its host was down

An independent tester listed this in an inventory of the known defects, from simulator seed 9007 and from [decision 1381](../decisions/1381-early-rename-of-small-files.md), which accepted it for speed.

- A host published three files of 9 KiB by `rename`, and was killed. Another host listed neither their temporary nor their new names, and got `EBUSY` for the new ones.
- In a full pool, a removal became visible before an earlier rename. "Publish the new file, then remove the old one" could leave neither.

## Cause

Release 0.4.0 renamed new files of any size before their commit, and the hive hides such an entry until then. Earlier releases did so only from 1 MiB.

A removal skipped the wait for earlier changes of names as soon as the host knew that the pool was full. But a full pool still commits confirmed writes from its reserve, so that wait would have ended.

## Options

| Option | Outcome |
|---|---|
| Show the old name until the commit | Not built. It needs a new row format, and the next file's `create` must then wait for that commit, or hide a synced file again. That only moves the wait. |
| Rename no file early | Built as an experiment. Frames of 8 MiB can then not overlap their upload with the next frame, and run at 0.8 times the earlier rate and 0.65 times the [present one](../decisions/2402-latency-of-a-frame.md). |
| **Rename only files of 16 mean chunk sizes or more early** | Chosen. It is the rule of 0.3.0, but by the file's size instead of its uncommitted bytes, so that a user can tell which files it affects. |

A removal now goes ahead only once the full pool has stalled the host's commits, as other calls then get `ENOSPC`. The commit needs the space that the removal frees, so no order is possible there
without refusing every removal on that host.

## Cost

The rename of a small file waits for its Prepare, upload and Commit again, which are three more Raft entries. To hide a part of that wait, a host that has just had such a rename
starts the commit of its next new files at their `fsync` or `close`, beside the kernel's lookup of the new name.

`bench/host_speed.py --seconds 2`, four hosts at a 2 ms round trip, on 4 cores of a busy machine, one run each:

| | Before | Waiting rename | With the earlier commit |
|---|---|---|---|
| `publish-1`, files/s | 197 | 141 | 162 |
| `publish-4` | 277 | 241 | 295 |

Three alternating runs on an idle machine with 32 cores, against 4814538e:

| | Before | After | Ratio of medians |
|---|---|---|---|
| `publish-1`, files/s | 203, 196, 197 | 179, 174, 156 | 0.88 |
| `publish-4` | 291, 285, 285 | 302, 287, 247 | 1.01 |
| One writer of 100 KiB files, no added round trip, with a reader on another host | 365, 374, 330 | 227, 171, 171 | 0.47 |
| Their median visibility lag, ms | 43, 28, 38 | 5, 6, 7 | 0.16 |

So a lone publisher of small files does not stay within 10% of its latency. Its rename now includes the upload, which it had left to a later batch.

## Tests

- `NameOrderTest.ASmallFileHasItsNewNameAfterItsHostFails` and `FullPoolOrderTest` fail without the fix in every seed.
- Three tests of `test_known_issues_publishing.py` now have to pass for files of 9 KiB and of 1 MiB less one byte, and fail without the fix. Two of them are about evictions, which lost such hidden files from a tree or a manifest.
  For files of 4 MiB they remain expected failures.
- The simulator's `publish` workload is strict again, and `frame` requires a small file after its rename.
- The budget of `shared_publish` in `test_operation_costs.py` is 5 Raft entries again, as in 0.3.0.
