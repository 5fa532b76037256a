# A waiting `futimesat` or `setxattrat` ignored a `chmod`

**Found by** an independent tester (a model). The call waited for another host's file, root revoked the caller's write permission, and the change still applied.

**Cause.** [461](461-write-permission-of-waiting-changes.md) keeps the check only for a call that the kernel repeats, and its list lacked `futimesat`, `setxattrat` and `removexattrat`.

**Fix.** They are in the list. With `AT_EMPTY_PATH`, the last two may use a descriptor, and are still treated like `fsetxattr`.

**Cost.** None.

**Test.** `test_a_raw_system_call_needs_the_latest_write_permission`.
