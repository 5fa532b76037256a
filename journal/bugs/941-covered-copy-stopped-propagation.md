# A covered read-only copy kept the new mount from all namespaces (partly open)

**Found by** a reviewing tester (a model), as a regression of [802](802-flags-in-other-namespaces.md). After a crash, unrelated services kept `ENOTCONN` because of one sandbox.

**Cause.** No path reaches a copy whose parent directory another mount covers, so its successor could not be restricted again, and the mount propagated nothing.
If the covering filesystem had a directory at that path, the copy passed as reachable instead, and its successor was writable once uncovered.

**Fix.** In both cases, the new mount is attached with that copy's restrictions, which all successors inherit. Before it answers `INIT`, the mount clears them
on itself and on each other copy that `/proc` shows, and then restores those of the reachable copies. Without a covered copy, nothing changes.
Ignoring the covered copy would be simpler, but would make it writable for a process that can uncover it.

**Cost.** A second read of each namespace's table, in that case only.

**What remains.** In that case, a namespace that `/proc` does not show keeps the inherited restrictions. So does one of another user namespace, where the kernel locks them; the mount logs that,
and its test is expected to fail. Both can read, and need a restart to write. A restricted copy whose path leads to another copy of the mount still passes as reachable (from the code).

**Tests.** The case `covered` of `test_new_mount_reaches_an_unrelated_namespace`, and `test_read_only_copies_stay_read_only_beside_a_covered_one`, fail without the fix.
