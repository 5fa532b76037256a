# `fsck` named files whose chunks two nodes still had

An independent tester of the operator's tools wrote files while one node was down, damaged the stores of two others, and followed the runbook. Five or six files gave `EIO`, `fsck` called them damaged, and the warning said to delete them, in 4 of 4 runs. `gc --wait --scrub` made all of them readable.

**Cause.** The surviving index lacked the latest chunks. A node stores such a chunk again when it compares a container with current reference counts, but it did so only before compacting that container. The early repair had made the containers mostly live, so they were not due.

**Fix.** An audit that misses a chunk has each node compare all its unverified containers, and then audits again. If a node of the chunk's shard is down or cannot search, the chunk is unchecked. The control leader's audit after a loss thus restores the chunks with no command, and `data_lost` stays unchecked until then.

**The same mistake elsewhere, from reading.** A container counted as verified for the rest of the process. So a node that kept running while its replica yielded to an accepted loss could compact the only copies of referenced chunks. Now a counted loss or a recount makes all containers unverified, and they need the counts of an epoch that began after the loss.

**Rejected.** A background scan after each loss would not cover a restore that counts no loss, and `fsck` would still need to wait for it. A scan before every audit would read all record headers after each restart of a healthy pool.

**Cost.** An audit that misses a chunk after a restart or a loss runs twice, with one read of the record headers in between. Any audit asks each node for its statistics once more. Nodes of release 0.4.0 report no unverified containers, and are not asked to search.

**Tests.** `test_fsck_names_no_file_whose_chunks_are_in_a_container` fails on release 0.4.0. `AuditTest.ReportsAChunkThatIsNotIndexed` expected the bug, since it left the chunk in the containers. It now damages the copies too, and `StoresAnUnindexedChunkThatTheContainersHave` has the former setup.

`DataLossTest.RunningNodeKeepsItsChunksWhenItsIndexYieldsToAnAcceptedLoss` covers the node that keeps running.
