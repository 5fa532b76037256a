# Damage to the journal's last sync passed as a torn tail

**Found by** the format's author, who accepted the window in entry 072. An independent tester (a model) then showed it on a
running cluster: a host is cut off, syncs 13 bytes and loses power, and one bit of those bytes is inverted. The next mount
logged "dropped a torn tail", released the empty file, and `drain` exited 0.

**Cause.** Only a later write proved that a group had been synced, and `fsync` returned before that write. For up to 100 ms,
recovery could not tell a confirmed group from one whose write the power cut had interrupted.

**Options.**

| Option | Result |
|---|---|
| Treat every torn tail as damage | An ordinary power cut would lock files until an operator evicts the host. |
| Classify the bad bytes, since a torn write keeps whole old sectors | A guess: a lost sector looks the same. |
| Write the proof before `fsync` returns, but do not sync it | The power cut of this very case can drop it. |
| Sync an empty group after each sync | Exact, but each `fsync` takes another 4 KiB of the ring, so a host without the hive stops twice as early. |
| Sync a superblock after each sync | Exact, and takes no ring space. Chosen. |

**Fix.** A sync is confirmed only once the durable superblock's `synced_position` covers it. The sync loop already wrote
superblocks together with new groups, so concurrent callers still need one disk sync for each cycle. The rule that made each sync
record the preceding one is gone.

**Cost.** A lone `fsync`, `close` or namespace call waits for two syncs of the journal's disk in place of one, and writes 8 KiB
more. On a busy machine, alternating runs gave a median 4 KiB write with `fsync` of 0.80, 0.71 and 1.11 ms before, and 1.00, 1.17 and 1.95 ms
after. A commit waits for both syncs too. A power cut tears a superblock slot more often, and the next mount then reads the whole ring.
The format is unchanged. A journal that 0.2.0 left at a crash still has the old window.

**Test.** `JournalDamageTest.EveryFlippedByteOfTheLastSyncIsDamage` fails without the fix. `LastGroupIsTornTail` asserted the
bug; `GroupOfUnfinishedSyncIsTornTail` replaces it, with a sync that has not returned.

The new timing exposed a wrong test. `PartialOutageTest` killed two voters, which has left a majority since shards got five, and its
backlog was only that of the last write. It now kills two or three, and requires a backlog that is older than 5 s exactly with three.
