# A node aborted at its start on a full first disk

**Found by** an independent tester (a model), with [844](844-metadata-filled-the-first-disks.md). The start ended in SIGABRT, with no message.

**Cause.** RocksDB writes a MANIFEST, an options file and its `LOG` when it opens. Debian's build fails an assertion if one of those writes fails.

**Fix.** RocksDB's warnings go to the node's log instead of `LOG`. The store keeps a file of 1 MiB, and removes it if such a write gets `ENOSPC`. If the write fails again, the node exits with a message, which for the store equals a crash.
[114](../decisions/114-waiting-for-space.md) rejected a ballast file for a running node. A start needs its space only for a moment.

**What remains.** The started node serves reads, and its flushes wait for space, as they did before the restart. The file returns at a start with 8 MiB free.

**Tests.** `test_a_node_starts_on_a_full_first_disk` and `test_a_node_without_space_to_start_names_the_cause`.
