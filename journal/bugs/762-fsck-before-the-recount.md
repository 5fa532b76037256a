# `fsck` asked again for a loss to be accepted

**Found by** an independent tester (a model). Right after `confirm-disk --accept-data-loss`, `fsck` failed with the advice to run that command.

**Cause.** The recount follows the new map, which waits 5 s for a silent node. Until then GC refused each epoch, and the refusals from before the command counted too.

**Fix.** An epoch that awaits a recorded recount is no refusal, and a caller counts only the refusals since its request.

**Cost.** `gc --wait` and `fsck` need 5 s each time to report lost entries or a fork.

**Test.** `DataLossTest.AuditRightAfterAnAcceptedLossWaitsForTheRecount`.
