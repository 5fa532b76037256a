# `cp` of an uncommitted file hung in a full pool

**Found by** an independent tester (a model). With the pool's reserve exhausted, it was the only one of 44 commands that did not end.

**Cause.** `CloneFrom` awaited the commit of its source without `AwaitUnlessOutOfSpace`, which the other such waits use.

**Fix.** It uses it too, and so fails with `ENOSPC`.

**Test.** `OverfullPoolTest.CopyOfAFileThatCannotCommitFails`.
