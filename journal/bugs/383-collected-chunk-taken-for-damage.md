# Damage to one file withheld the synced writes of another

**Found by** an independent tester (a model). A host overwrote a file, appended synced lines to it and was killed. One bit of another
file's chunk was inverted, and GC ran before the remount. The undamaged file lost its lines to an `.incomplete` export, and stayed
locked.

**Cause.** The salvage also looks for lost chunks in records below the watermark, because an interrupted salvage may have committed
a skip record for one, and no later write of that file may then apply. But the journal omits chunks that the hive has confirmed, and
GC rightly deletes those once they are overwritten. Such a chunk counted as lost.

**Fix.** A flag in the superblock is durable before the first skip record is sent. Without it, all records below the watermark were
applied, and their chunks are not examined. Ignoring those records always would be simpler, but lets a repeated salvage apply a write
after a skipped one.

**What remains.** A salvage that is repeated after its first skip record is as cautious as before, and may export and lock such a file.

**Test.** `DamagedChunkTest.ACollectedChunkOfACommittedRecordIsNoDamage` fails without the fix.
