# `cluster start` exposed the directory beneath a dead mount

**Found by** the developers (models), as a second case of [419](419-directory-beneath-a-dead-mount.md).

**Symptom.** A directory that was created during `cluster start` of a killed host was on the local disk, and on no other host.

**Cause.** The command detached the dead mount before it ran `hivefs mount`.

**Fix.** As root, it leaves the dead mount for `hivefs mount` to replace. Without root, no mount can replace a dead one, so the gap remains.

**Cost.** None is known.

**Test.** `test_cluster_start_keeps_a_dead_mount_until_the_next_one_serves`.
