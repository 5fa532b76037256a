# A rename was both applied and listed as unapplied

**Found by** an independent tester (a model). A log was rotated, and a later append to it was damaged. The salvage committed the rename, and also put it in
`.unapplied-SHARD`. An operator who repeated it would have replaced the rotated log by the new one.

**Cause.** The list had every record of an affected file, because the export needs those before the damage too.

**Fix.** The list omits the records that the replay applies. There is no cost.

**Test.** `DamagedNamesTest.ARenameBeforeTheDamageIsAppliedAndNotListed`. The tester's script failed before the fix.
