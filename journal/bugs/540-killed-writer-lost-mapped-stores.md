# A killed direct writer lost another process's mapped stores

**Found by** an independent tester (a model), as a regression of the last fix in [309](309-short-transfers-of-io-uring.md). No release had it.
A process was killed while it waited in an `O_DIRECT` write. Another process's stores to a mapping of a second file, which the first also had open, vanished without an error.

**Cause.** The mount refused each later `WRITE` of the dying thread. But the closes of its exit write back the dirty pages of its files, and those requests have its thread ID.

**Fix.** Only direct writes are refused. The message reader now recognizes them, before the handler starts.

**Cost.** None.

**Test.** `test_killed_direct_writer_loses_no_mapped_store_of_another_process`.
