# A write waited only 100 ms for a drop on a mount that cannot reach its nodes

**Found by** a developer (a model), from the code ([316](316-gaps-without-a-test.md)). Such a mount cannot probe whether a cached write has locked its last page, and so blocks the drop of that page.
After 100 ms it assumed so. If the notifying thread was merely descheduled, the write returned while its host could still read the old bytes.

**Fix.** The write waits without a limit, until the drop ends, or until the file has no writeback and each notifying thread sleeps uninterruptibly. `JobMonitor` reads their states from `/proc`.

**What remains.** A sleeping drop may be waiting for another holder of the page's lock, such as a page fault that is descheduled for over 100 ms. A mount without any `/proc` only waits until the thread has started.
An error instead of that inference would fail most appends that take turns on such a mount, because their own lock is the usual cause.

**Tests.** `WriteWaitsForADescheduledDropIfItsPageCannotBeProbed` fails without the fix. `test_appenders_take_turns_on_a_mount_that_reaches_no_node` shows that the wait ends on a real kernel.
