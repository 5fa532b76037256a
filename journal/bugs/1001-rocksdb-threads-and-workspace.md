# RocksDB's subcompaction threads, and the space for level 0

Both were **found by** a model that read the code.

**Threads.** RocksDB starts a `std::thread` for each further subcompaction, and the process aborts if a task limit refuses it.
The test for this passed with the old `max_subcompactions = 2`, which looked like a fault of the test. It was not: RocksDB 7.8.3 splits a compaction
only if it has *more than one* boundary, and two parts have one. So the option never had an effect with Debian 12's library.
With 3, the test aborts as predicted. The option is now 1, which costs nothing there and does not depend on that comparison.

RocksDB still starts its thread pools and three threads for opening tables in `DB::Open`. A task limit that refuses those aborts a node at its start.

**Workspace.** The first disk kept at most 2 GiB free for compactions. But RocksDB merges all of level 0 with the base level at once, and level 0 may hold 96 files of up to 256 MiB.
Lowering that limit would block the event loops earlier. Instead the workspace now includes the present size of both levels, so a node whose compactions lag refuses new metadata earlier.
It is still an estimate: `max_compaction_bytes` is only a soft limit for the lower levels.

**Tests.** `RocksDbCompactionTest`.
