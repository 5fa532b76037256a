# 2080: What 0.4.1 kept of the work after 0.4.0

Release 0.4.0 is 91dbca41. The work that followed it was meant for the same release, but failed CI and was never merged. It survived only as one difference of 423 files, without its commits.
So the commits that the entries 1900 to 2070 name, such as d6ff7599, are not in this history, and the parts below are named by subject.

Release 0.4.1 adds no features, so the difference was divided hunk by hunk.

| Kept | Entries |
|---|---|
| Fixes of three reads of zeros | 1803, 1902, 1903 |
| Other fixes | 1611, 1900, 1904, 2001, 2062, 2064 |
| Speed work | 1920 to 1963 |
| Measurements, and the rewritten manual | 2040, 2041, 2061, 2063, 2070 |

**Dropped, with their tests and pages:** confined hosts, subdirectory mounts and root squash; `du`, `remove`, `clone`, `job` and `project create --clone`; users and processes in `top`, write limits, `owner`,
`--commit-on-close` and the eviction of several hosts; exports that users can read; `O_TMPFILE`, `RENAME_WHITEOUT` and file handles that outlast an inode; the dashboard, new alerts and metrics; and the
degraded health for a silent host.

The figures of 2040, 2061 and 2070 are from builds that had those features, none of which the measured loads use.

## Formats

That work assumed that level 1 could still change. Of the kept parts, these touch a message, and none a stored value:

| Change | Beside 0.4.0 |
|---|---|
| `metadata.HandOverLeases` | It has no reply. A successor that lacks the method waits for the old leases, as before. |
| `chunk.ReadFromNode` | A node that lacks it answers `kNotLeader`. The mount would have avoided that healthy node; it now pauses such rounds instead. |
| Extensions of `ProbePeersReply` and `HostStatus` | An older receiver skips them. |
| `ChunkNodeStatistics::delaying_members` was removed | It is restored, because a control leader of 0.4.0 reads it. |

The mirror's own hold added a plain field to the stored `SnapshotInfo`, so it could not be kept in that form.
