# `node remove` succeeded without the chunks of a detached disk

**Found by** the tester of the core (a model). The second disk of a running node became an empty mount point, and `node remove` exited 0.
With the disk attached again, the node deleted its containers. With `--replicas 1`, up to 21 of 24 files gave `EIO`.

**Cause.** A read reports `ENOENT` as "no copy" at once, but the disk counts as failed only after five probes. In between, the move ended on those verdicts.

**Fix and cost.** The rule of [580](580-remounted-disk-ends-a-blocked-move.md).

**Test.** `LeavingHolderTest.DetachedDiskBlocksTheMoveBeforeItCountsAsFailed`.
