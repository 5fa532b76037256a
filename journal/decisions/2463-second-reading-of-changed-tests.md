# Second reading of the tests that changed with the work on speed

An independent reader (a model) wrote none of these changes. It read them from 4814538e to 53fb92c4, and ran nothing. It found no fault test that was weakened to hide a failure.

## Changed checks

| Check | Change | Verdict |
|---|---|---|
| Budget of `shared_publish` | 5 Raft entries instead of 2 | **Weaker.** It is the recorded cost of [2400](../bugs/2400-a-renamed-small-file-had-no-name.md). |
| Aligned overwrite beside a registered write | An expected failure with asynchronous direct I/O | **Weaker.** It is the recorded cost of [2422](../bugs/2422-aligned-ring-calls-reuse-the-position.md). After `ESPIPE`, the file's content is not checked. |
| Leader balancer | 4 moves in a round instead of 3, and a target may lead one more shard | **Weaker** in the second number. It is the policy of [2461](2461-slowest-files.md). |
| Simulator's workload of name sequences | None, but its files have under 100 bytes | **Less coverage.** Since 2400 it has no early rename. `frame` and `NameOrderTest` still have them. |
| Storm of small journals | Ends within 0.5 s, instead of spreading over 5 s | The hosts' delay was removed. `ReplayBystanderTest` checks its purpose directly. |
| `AReaderDoesNotWaitForTheDelayOfAReplay` | None | That delay no longer exists. A new test covers the nodes' schedule. |
| `NoSpareNodeTest` (new) | Starts to measure after 80 s instead of 50, and accepts 15% of growth instead of 20% | **Weaker** in the size of the debt, which d7e1e881 raised on purpose. It must still level off. |
| `RaftSlowFollowerTest` (new) | A quarter fewer entries, an added stall, and 4 s instead of 3 to catch up | Stricter in the stall, and lighter otherwise, for no recorded reason. Its memory limit is unchanged. |
| Stores and the reserve | No expected failure, three jobs, and a reported loss | Stricter, although its last drain has 120 s instead of 10. It now fills the pool before the partition. |
| Stores beyond a full journal | Runs connected and cut off | As strict |
| `NameOrderTest`, and two tests of exports | Small chunks and larger files | As strict. They still rename early. |
| Workloads `publish` and `frame`, and three tests of publishing | No small file may be hidden | Stricter |
| Readers beside appenders | A plain appender accepts no error. A cached one keeps the old rules. | Stricter |
| `confirm-disk` beside a starting node, and two kinds of journal disk | No expected failure | Stricter |
| Two memory limits, and the marks of slow links | No expected failure | Stricter, but only with `--full-size`, so CI skips them. After this reading, `FastLinksTest` requires the marks. |
| Cipher, chunker and `MixedWritersTest` | More implementations, sizes, modes and limits | Stricter. The cipher's test no longer calls `AesGcm::Create`. |
| Simulated `node add`, one mutation, one renamed test | They follow the product's code | As strict |

## Earlier changes

| Check | Change | Verdict |
|---|---|---|
| Blocked move (c6b54698) | Waits for the handover before it writes | **Weaker.** Its limit is unchanged, but it now avoids a real defect ([2092](../bugs/2092-test-of-a-blocked-move-raced-its-handover.md)). That known issue has no expected failure. |
| I/O tests (473156c9) | 600 s instead of 60, only with ThreadSanitizer | As strict. It detects hangs, and checks no promise. |
| Sanitized system tests (4814538e) | 600 s instead of 300 | As strict in the audits' own limits. Only one of the two timeouts was examined, and the change also covers AddressSanitizer. |

## New tests

| Test | Risk |
|---|---|
| Stores beyond a full journal, cut off | A compaction could make the pool writable before the partition, and the test would time out. 4cf3657e keeps the pool full. |
| `test_a_pool_with_a_slow_disk_fills_without_enospc` | The pacer must act in real time before a node is full. Its margin was chosen before d7e1e881. |
| `confirm-disk` beside a starting node | That node has to listen within a fixed 3 s after the others have started. |
| Simulated rates and durations | They do not depend on the machine's load, but their margins are small. Other changes broke two of them, and the system was fixed each time. |
| `RaftSlowFollowerTest` with four shards | It is reported to fail with 4 of 16 seeds, so any change of timing can make it fail. The cause is not recorded. |
| `test_read_after_a_remote_truncation_outlasts_a_waiting_change` | It does not assert that the change waits, so it can pass without its race. |
| `settled_seconds > seconds` | The order of the benchmark's steps implies it, so it shows only that the figure exists. |
| `SlowThroughputTable` | It is a disabled measurement, and asserts nothing. |
