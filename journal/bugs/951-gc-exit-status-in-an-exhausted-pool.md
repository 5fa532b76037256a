# `gc --wait` exited 0 and freed nothing

**Found by** a model, as a lead, and reproduced on real mounts: in a pool whose reserve was exhausted, `rm` of the uncommitted file and `gc --wait` both succeeded, and the pool stayed full.

**Cause.** The removal waited in its host's journal behind a refused upload, so GC did not see it. Also, a compaction pass had no result: a container that it could not verify, empty or remove went unreported.

**Fix.** A node reports both states, and the command exits 1. After a failed compaction it first repairs and compacts once more, because compaction can find a damaged copy.

**Cost.** `gc --wait` keeps failing while a container with garbage has an unreadable block that repair cannot replace.

**Tests.** `test_gc_fails_while_the_reserve_stays_exhausted` and `SettlingReportsAContainerThatCannotBeCompacted`.
