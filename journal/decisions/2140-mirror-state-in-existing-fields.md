# The mirror's new state is derived, or kept in fields that 0.4.0 has

The fixes of the mirror need four facts that 0.4.0 does not store. A mirror has two pools and a command, each of which can run either release for weeks, and the pools finish their upgrades separately.

| Option | Outcome |
|---|---|
| New fields at level 2 | Clear names, but a pool at level 1 needs a second mechanism, or keeps the bugs. A leader of 0.4.0 skips a new field of `HoldSnapshotRequest`, and would release the operator's hold. |
| **No new stored field** | One mechanism at both levels, and a downgrade works. The request id gets two more meanings. |

| Fact | Where it is | Under a leader of 0.4.0 |
|---|---|---|
| The mirror holds this snapshot of the source. | A fixed request id, which a release clears | `snapshot remove` needs no release. It costs a full comparison. |
| This is the mirror's last complete copy. | Derived: the newest copy that all shards retain | Only the command of 0.4.1 refuses the removal. |
| Nothing was lost since this copy. | The request id of its snapshot is a digest of the counts of accepted losses. | The same. A copy of 0.4.0 has a random id, so the first run compares everything, and repairs what 0.4.0 has omitted. |
| The copy lacks these hosts. | The snapshot's own list of lacking hosts | Only `mirror run` names them. |

A run that is killed between recording its base and taking its snapshot leaves no record of the lacking hosts until the next run. `status` and `promote` then say so.
