# `status` advised evicting a running export

**Found by** an independent tester (a model). Since [388](388-own-export-was-invisible.md) an export has its own journal id, which no connection
announces. `host list` showed it as offline, and `host evict` ended it without `--force`. That id then stayed listed with a warning for good.

**Fix.** A shard reports which journal an id exports. The id counts as connected while that journal, or its successor of the same epoch, is. The
end of an export also clears its wait for a salvage, since it has no records. Each listing costs one more scan of a small table.

**Test.** `ExportSessionTest.ARunningExportIsConnectedAndItsEvictionLeavesNoRow`.
