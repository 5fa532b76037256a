# Reads returned zeros or misplaced bytes beside a waiting write, on Linux 6.1

An independent tester of the client found this twice, with the unchanged program on Debian's Linux 6.1. It did not show on Linux 7.3.

- While two hosts appended to a log, 1% to 6% of a reader's distinct reads had zeros or the other host's record. No fault was needed.
- While an append on the reader's own host waited for journal space, each `pread` that started meanwhile returned zeros up to a page boundary.

## Cause

`filemap_get_pages` collects the pages that are up to date, and the first one that is not. If that one is locked, the call sleeps **with the earlier pages**, and reads the size afterwards
(sources of 6.1.197 and 6.12.122). A cached write that ends inside a new page keeps it locked until the reply, which also raises the size. The mount dropped the earlier page, saw the reader
asleep, and took that for the end of its call. The reader's page was wrong in one of three ways:

1. It had an append's bytes at an outdated offset, or padding where another host had written.
2. It had been read again after the mount's drop, without the waiting write's bytes.
3. It had been dropped and read again between the write's copy and its request. Only the simulator has shown this.

**Why the model missed it.** Its read ended a batch before a page that was not up to date, as Linux 7.3 does, on every modelled version. Its log readers also never read a byte twice, so a call beside an append
started at the size and took no page. With both corrected, and records of up to 5,600 bytes, 4 of the seeds 1 to 600 failed without the fix.

## Fix

`SleepingReaderGuard`; [decision 2121](../decisions/2121-readers-that-sleep-on-a-writes-page.md) has the alternatives and the costs. A `READ` of those pages waits for the write, which removes the second case without any
knowledge of threads. In the other two, the write is applied only after `/proc` has shown that no thread waits for a page of the file, and otherwise gets `EINTR`.

An extending direct write or `fallocate` now also drops the pages beyond its end. That wakes a reader that sleeps on a page which a failed write has left there. This case is from reading alone.

The corrected model found three mistakes in the first version of the fix:

| Mistake | Seed, with only the append workload |
|---|---|
| The delay began only if a reader was open when the write arrived. | 31 |
| The third case above was missing. | 778, 984 |
| The delay ended with the write's result, before the misplaced pages were dropped. | 1543 |

## Tests

`tests/system/test_sleeping_readers.py` uses `pread`, `sendfile`, `splice`, io_uring and a mapping. With 0.4.0 on Linux 6.1, three of its five cases failed. `FileUpdaterTest.MisplacedAppendIsRefusedOnlyBesideASleepingReader` and
`FileUpdaterTest.ReadOfTheLastPageGetsTheBytesOfAThrottledExtension` cover one rule each.

**A regression,** which [2420](2420-appends-refused-beside-readers.md) continues. A second tester found no wrong byte on Linux 6.1, but 32 of 267 plain appends got `EINTR` with two appenders beside three readers on one host, and a third appender on another. With one
appender on each host it was 1 of 836. Release 0.4.0 refused none, and returned wrong bytes, so the fix stays. The cause of the higher rate is not traced.
