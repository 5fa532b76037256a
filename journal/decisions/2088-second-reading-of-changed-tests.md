# Second reading of the tests that changed for 0.4.0 and 0.4.1

A model that wrote none of these changes read them, up to commit 9f81a59d, and ran nothing.

## Changes since 0.4.0

| Check | Change | Verdict |
|---|---|---|
| Kernel model's `WriteFile` | Repeats a cached write after `EINTR` before Linux 7.3 | **Weaker.** After this reading, it repeats only a write that extends the file. A wait for a page of any file still excuses that. |
| Modelled kernel versions | 7.3 replaces 7.0 | Was weaker: no seed combined a sleeping reader with the rules of 6.13 to 7.2. 7.0 is restored. |
| `test_map_of_a_later_node_removes_no_current_replica` | Accepts a removal after another first node has installed a snapshot | Was weaker: the snapshot could be of the abandoned history. The test now reads the present files. |
| History audit's drain | Acknowledges a loss after a discarded store | Was weaker: it also cleared other losses, which now fail the drain if they are logged. It requires no failed `msync`. |
| `AuditTest.ReportsAChunkThatIsNotIndexed` | Damages the copies, and ignores the corrupt-replica count | The old expectation was wrong. That count is now bounded. |
| Two tests of a refused writeback | `EDQUOT` replaces `ENOSPC` | As strict. No test has `msync` fail in a full pool with a full journal. |
| Kernel seeds | All 600 must pass, including 134 | Stricter. The seeds were re-rolled, so 134 no longer shows its bug. |
| Kernel model's reads, and the append workload | Sleeping readers, larger records, overlapping reads, splices | Stricter |
| Simulated store | Takes disk space | Stricter. `LogWorksOnFullDisk` opts out, and runs as before. |
| Simulator's `ConfirmDisk` fault | Ends with the node's process, not after 100 ms | As strict |
| Simulator and history audit | Lost majorities, name sequences, three mutations | Stricter |
| CPU timeout of a seed | 600 s instead of 120 s, only with AddressSanitizer | As strict. It detects endless loops, and checks no promise. |
| Eviction of a running host | A discarded store is a cause of a reported loss | As strict |
| Pattern of damaged paths | Also matches an inode without a name | As strict |
| Python's expected failures | Limited to one statement and one exception | Stricter |
| Setups of two expected failures of restores | A clean stop, and a restored `admin.toml` | Stricter. Each must now fail at its own statement. |
| Test of blocked invalidations | Opens its file earlier, and counts the blocked threads | As strict. A second create must end while 80 threads are blocked. |
| Test of concurrent writers | Repeats until a second reading thread starts | As strict. Each round truncates and verifies its files. |
| `has_copies_on_later_nodes` | Waits for three replicas | As strict |
| Upgrade and format tests | Level 2, and release 0.4.0 as a second old program | Stricter |
| Mirror's verification test | First expects the removal of the last copy to fail | Stricter |
| `IdleClientLearnsOfNewNodesAlsoAfterADisconnection` | Needs no journal | Stricter |
| The simulator's causes of a loss (a later reading) | A logged discard of stores is one | **Weaker.** A discard for any reason is its own cause, although only another host's ownership needs that. |
| Other unit tests | New signatures, and moved fixtures | As strict |
| Test of readers beside two appenders | Accepts short appends, and `ENODATA` or `EIO` from a splice | **Weaker.** These are costs of a fix before Linux 7.3, and after this reading are accepted only there. |
| Tests of stores at a stop | `--stop-timeout` is 200 s instead of 20 s | As strict. No rate is promised, and the mount must exit with status 0. |

## Checks that were loosened for 0.4.0

| Check | Was the old check wrong? | Verdict |
|---|---|---|
| Kernel seed 134 outside the range | No | Was weaker, and is restored. |
| `publish` accepts an absent name | Yes, once small files are renamed early | As strict as that weaker promise: only the last rename, to an absent name, unseen by others, of a host that was not connected. |
| Forked histories avoid shards that only restored nodes hold | Yes. Three restored disks exceed the fault model. | As strict |
| Lowered link count | Yes | As strict: only the removed name, on its host, during the call. |
| Export of a failed call's prefix | Yes | As strict: only that host's failed calls since its last drain. |
| Prefixes of unaligned copies (judged from the journal) | Yes, once such copies are not atomic | As strict as that weaker promise. The audit has no unaligned copy that shares chunks. |
| Audit of projects: half the time, one project fewer | No | **Weaker** |
| Repair order: 2,000 chunks instead of 1,000 | No | Was weaker. cebb64ef fixed the system and restored 1,000. |
| A full pool may accept two appends | For this test's subject, yes | As strict for refused appends. **The manual does not admit the accepted ones.** |
| Six cores for each sanitized audit | No check changed | As strict, with less load |
| Cost test: 20 entries a second | Yes, on a slow machine | **Weaker.** From 5 ms for each operation, one extra entry passes. |
| Cost test: one more request before Linux 7.3 | Only for published files | **Weaker.** It applies to all operations. |
| Five attempts beside blocked invalidations | Yes | As strict: only a late setup is repeated. The difference from 0.3.0 is unexplained. |
| Setups of the full pool's owner tests | Yes | As strict |
| Clean stop in the restore test | Yes | As strict |
| `DataLossTest` without automatic splits | No reason is recorded | Less coverage. The tests of `confirm-disk` and the simulator now combine a loss with a split. |
| Three copies beside an absent holder | Yes, after the design changed | As strict: the promise is three synced copies. |
| Rack test ignores `no_space_to_heal` | Yes. That warning is due in a nearly full pool. | As strict |
| A `close` that waits before Linux 6.16 | Yes, by the documented limit | As strict as that weaker promise, and unchanged on later kernels. |
| Suppression `mutex:PauseCompactions` | Yes | As strict. It names a function that only a test has. |
| Expected failures as tests of documented results (judged from the journal) | Partly | As strict as the manual. The one that hid a wrong answer was restored. |
| No strict expected failure | It was too weak | Mostly repaired. About two thirds are marked as races, and may pass. |
| Chance marks in `OverloadedPoolTest`, and rare `ESTALE` seeds | No check changed | Both bugs remain open. |
