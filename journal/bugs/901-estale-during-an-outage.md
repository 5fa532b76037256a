# A path walk got `ESTALE` because a `rename` waited for the hive

**Found by** a developer (simulator, `kernel-visible` seed 8450116 on 268cdbf). Not shown on a real mount.

**Cause.** A `rename` held the locks of two directories while its `LOOKUP` in the second waited 9 s for a pool without a majority. A `GETATTR` of the first awaited the expiry of an outdated name, which needs that lock.
After 10 s, the mount refuses any such waiter, in case it is the holder. That time included the outage. The call had been restarted before, so `access` returned `ESTALE`.
With that fixed, the same seed showed a second timeout: the mount forgot after 10 s that it had restarted a waiting `rename`, and answered its lookup with a move that had to fail. Both timeouts are older than journal 801.

**Fix.** The 10 s restart while a lookup, a `GETATTR` or a change of names has been waiting a second for the hive. Shorter calls do not restart them, or a busy mount would never end a real deadlock.
The wait for a name's expiry no longer counts towards the age of a restart.

**Cost.** The mount cannot tell which locks a stalled request's caller holds. So an unavailable shard also delays this last resort in other directories. The earlier refusals of a likely holder are unchanged.

**What remains** (seen in [990](990-restart-forgotten-behind-a-rename.md)). A restart is still forgotten if its call spends 10 s on a kernel lock or in the hive, or has no thread id. A `rename` of a remotely moved directory can then return `ESTALE`, and changes nothing.

**Tests.** `DirectoryNodesTest.DelayExtendsARefusedCall`, `NameCoherenceWalksTest.StalledHiveCallRestartsTheLockTimeout` and `ShortHiveCallsDoNotRestartTheLockTimeout`.
The first two fail with the fix reverted; the third guards its limit. `RefusedCallTriesNoMoveAfterALongWait` shows the remainder, and is expected to fail.
