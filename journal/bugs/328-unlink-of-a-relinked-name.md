# `unlink` kept failing after another host had relinked the name

**Found by** an independent tester (a model). Another host replaced a name by a hard link to a file that this host had written. Each `unlink` of
it then gave `ESTALE`, in about half of the runs, until a `stat`.

**Cause.** A revalidation that finds another node sends a `FORGET` for it. After a `FORGET` that is not the last, the mount no longer knows
the kernel's size, and makes the kernel discard all attributes until it has probed that size. An application's `GETATTR` starts the probe. The mount's own one, which raises the
link count before a removal, did not, so the count stayed at 1.

**Fix.** That `GETATTR` starts the probe too. It waits up to 100 ms for it, unless the file is open, whose update may itself be the caller.

**Cost.** One lookup in this case.

**Test.** `test_unlink_succeeds_after_another_host_has_relinked_the_name` in `test_link_counts.py`.
