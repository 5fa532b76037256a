# Four requests went wrong beside a race or an outage

**Found by** an independent tester of the core. `delayed_request_test.cc` has a simulated test of each, which fails without its fix.

| Symptom | Cause | Fix |
|---|---|---|
| Two hosts exchanged two names in opposite directions. Both calls succeeded, and the names ended swapped, in 26 of 56 rounds. | The leader read the two entries at different times, and found one inode in both. A rename between two links of one inode has no steps, so nothing was checked again. | That plan stores both entries again, which conflicts unless they hold at one instant. |
| A `symlink` or `mknod` took effect twice. | Its host was cut off for 75 s before the reply, and another host removed the name. The reply then lacked the collected inode, the mount answered `ESTALE`, and the kernel repeated the call. | The leader adds an inode with no link to such a reply. |
| With one metadata shard unavailable, `mkdir` blocked in the directories of all others, and held their locks. | A new directory goes to a random shard, and the allocation there had no timeout. | After 2 s, or a vote's timeout, the leader avoids that shard for 30 s. |
| After an outage of the pool of over 30 s, an append got `EBUSY`. | The wait for the hive counted as the wait for the owner. | An attempt counts only for as long as a leader can wait for an owner. |

**Options for the first.** Reading the first entry again is not exact, since two further exchanges restore it. A step that only checks would need a new format. The chosen steps change the
directories' times, but the kernel sends such a rename only if another host has just changed one of the names. The kernel has the same shortcut, which is a separate bug of the mount.

**A wrong first test.** With the nodes paused before the call, the outage ended in a lookup, before the timeout had started, and the test passed without the fix.
