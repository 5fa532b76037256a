# A restarted `rename` got `ESTALE` behind two others during an outage (open)

**Found by** a developer (simulator, `kernel-visible` seed 9720021 near 7f08e11e; the seed passes on that commit, so this diagnosis is from its debug log). Not shown on a real mount. It is the remainder of [901](901-estale-during-an-outage.md), and no regression of
[940](940-mkdir-of-a-moved-directory.md): a `rename` never gets a temporary node.

| Time, s | Event |
|---|---|
| 17.22 | Host 1 has moved `b/moving` to `a/moving`. |
| 17.25 | Host 0's `rename` of `a/moving` looks it up with the kernel's rename mutex held. The move of the entry fails, and the kernel restarts the call. |
| 17.25 to 27.76 | A second `rename` waits for the hive with the lock of `a`. The mount's own lookup, which would move the entry, waits for that lock, and is given up at 17.75. |
| 17.75 to 29.27 | The restarted call waits for the mutex, which a third `rename` holds. After 10 s, `kMoveLifetime` ends the record of its restart. |
| 29.27 | The mount's own lookup runs, but the entry stays in `b`. |
| 29.38 | The restarted call's lookup passes for a first attempt, and gets the same node. The move fails again, and the call returns `ESTALE`. It has changed nothing. |

**Why it is open.** A thread that waits for a kernel lock sends no request, so the mount cannot tell it from one whose call has ended. With a longer lifetime, more first attempts
would pass for restarts and retire their directory, whose `..` then stays old: a wrong answer instead of an error without effect.

**Test.** `DirectoryNodesTest.RefusedCallTriesNoMoveAfterALongWait` is expected to fail.
