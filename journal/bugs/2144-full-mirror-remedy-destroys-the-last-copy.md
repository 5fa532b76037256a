# A full mirror stayed stuck, and the advised remedy destroyed its last copy

**Found by** an independent tester of backups, on the unchanged programs. Each run resumed the snapshot that did not fit, also after the files were deleted in the source. `status` advised removing the base's snapshot, after which the mirror could neither run nor be promoted.

**Cause.** A partial copy was given up only for a damaged chunk, and the base had an ordinary hold. Imports also used the reserves that are meant for journaled data and for metadata.

**Fix.** The control leader refuses to remove a mirror's newest intact copy, and the warning no longer names it. A run that finds the mirror full collects garbage and tries again. If an earlier run's snapshot still does not fit, it takes a new one.
Imports stop when a node has only a reserve left.

| Attempt | Outcome |
|---|---|
| Revert the whole partial copy | Not built: a timer would discard days of a first copy just before the operator adds nodes. Only the rows that differ between the two snapshots are reverted. |
| Fail each upload after an Offer reports a full pool | The run did not end within 60 s. Each abandoned Offer keeps its credit for a second, and 256 MiB of Offers were queued. |
| Cancel all transfers at the first error | The node still had the queued Offers, and the next attempt waited behind them. The test took 54 to 63 s. |
| **Also start only as many bytes as the fullest node has left** | The test takes 7 s. |

**Tests.** `test_a_full_mirror_continues_once_the_source_is_smaller`, `test_imports_leave_the_reserve_for_metadata`, and `test_mirror_model.py`.
