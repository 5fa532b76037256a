# A read-only copy in another mount namespace became writable after a crash (partly open)

**Found by** an independent tester (a model); see [467](467-what-fuse-leaves-open-for-names.md). A service with `ProtectSystem=strict` has such a copy.

**Cause.** The kernel propagates the new mount with the flags of its source.

**Fix.** Before it replaces the dead mount, the mount reads the table of each namespace in `/proc`, and records the copies with more restrictions than its own. It sets these again with `mount_setattr`,
before it answers `INIT`, for which each walk into the new mount waits. If it cannot enter such a namespace, it propagates nothing, as before Linux 6.5.

| Option | Why not |
|---|---|
| Never propagate | A mount in a container would never again reach its machine, and each sandboxed service would keep `ENOTCONN`. |
| Attach it read-only, and relax the visible copies | The same for writes, and the kernel locks that flag in another user namespace. |

**Cost.** One read of each namespace's table. `hivefs mount` fails if `mount_setattr` does, which needs a change of the root's own attributes through that copy just then. The next mount does not know that copy's flags.

**What remains.** A namespace with no process in the mount's `/proc`; that case is expected to fail. After an unmount, no copy is left whose flags a new mount could take, as with any filesystem.

**Test.** `test_a_copy_in_another_namespace_keeps_its_flags_after_a_crash`.

**Regression (partly open),** found by a reviewing tester (a model). One read-only bind mount inside the dead mount, which no lookup can reach, kept the new mount from all other namespaces. Nothing replaces such a copy,
so it is now skipped. A restricted copy whose parent directory another mount covers stopped all propagation until [941](941-covered-copy-stopped-propagation.md).
Test: `test_new_mount_reaches_an_unrelated_namespace`.
