# An eviction left the first part of an uncached `O_SYNC` append

**Found by** the author of [684](684-unfinished-appends.md) (a model). Each descriptor with `O_WRONLY` and `O_APPEND` is uncached, so this was the usual synchronous append.

**Cause.** No `FSYNC` follows such a call. The reply to a request of the maximum size may therefore confirm it, and its bytes could not be hidden.

**Fix.** They are hidden, and the record that exposes them is journaled before the reply. Only its commit waits, and with it the shard's later records:

| Event | The record |
|---|---|
| The call has returned, or another one writes. | Commits unchanged |
| The call's next request is durable. | Commits with no effect |
| It has been the first uncommitted record for 5 s. Or it is the first, the next request awaits journal space, and nothing has committed for 200 ms. | Commits unchanged |

So a confirmed append is always either visible or followed by an uncommitted record, which causes its export.

The last row prevents deadlocks. With the timeout alone, four appenders on a journal of 8 MiB stalled for 5 s. So flow control also admits a request for which the commits wait.

| Option | Why it was rejected |
|---|---|
| Journal the exposure once the call has returned, and export hidden bytes that no record follows. | The caller's next change of another file could commit first. That corrupts a write-ahead log, as in [685](685-early-commits.md). |
| Hide plain writes that extend a file too. | The parts of an overwrite would still be visible, since a file has one map. Each bulk write would read `/proc` twice for each MiB. |

**What remains.** An eviction can still cut such an append after the last row, or during its replay, in which each exposure commits unchanged. So it can the other writes that 684 lists. The export has all bytes.

**Cost.** One more record for each full request. If a call ends with one, the shard's commits wait for up to 25 ms.

**Tests.** The three tests of synchronous appends in `test_evicted_appends.py`. The history audit no longer accepts a cut of a synchronous append by an eviction.
