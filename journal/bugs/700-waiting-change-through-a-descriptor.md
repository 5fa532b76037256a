# A waiting `fsetxattr` ignored a `chmod`

**Found by** an independent tester (a model), and left open in [461](461-write-permission-of-waiting-changes.md). The call waited for another host's file, root revoked the
caller's write permission, and the change still applied. So did `futimens`.

**Cause.** The kernel repeats no call through a descriptor, so the mount dropped its own check instead of returning `ESTALE` after a harmless `chmod`.

**Fix.** The check is never dropped. If it is outdated, the mount evaluates the mode and the ACL with the groups that `/proc` shows, and repeats the change with
the new check. For a hidden caller, only its user and primary group can grant the access. Otherwise it gets `ESTALE`, and a repetition is exact.

**Cost.** That `ESTALE`, and one read of `/proc` after a change of permissions during the wait.

**Test.** `test_fsetxattr_needs_the_latest_write_permission`.
