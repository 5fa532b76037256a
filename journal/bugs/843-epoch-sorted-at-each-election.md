# A large GC epoch was sorted again after each election

**Found by** the developers (models), in [151](../decisions/151-billions-of-chunks.md), where one sort took 30 s. With more frequent elections, the epoch would never end.

**Cause.** The sorted deltas belonged to the leadership, and the sort to a request.

**Fix.** Both belong to the replica, so each one sorts an epoch once. It frees the result at the next seal.

**Cost.** A former leader keeps its spill file until then. A restart still repeats the sort, and an election the scan of a recount.

**Test.** `TheSortOfALargeEpochOutlastsLeaderChanges`.
