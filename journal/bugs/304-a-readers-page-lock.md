# A reader's page lock was taken for the write's

[245](../decisions/245-writeback-errors.md) left this case open, from an argument. A cached write copies into its last page, which is dropped
and read again before the write's request arrives. If that reader is descheduled before it unlocks the page, the mount takes the lock
for the write's own, and answers without waiting for the drop. The writer can then read its old bytes.

The mount now first waits until each caller of an answered `READ` sleeps or has gone on. A page that is then not up to date
belongs to the write, or to a `READ` that will get the new bytes. The same code also gave up 100 ms after it had found the page up to date, although
the write cannot hold such a page. It now waits for the drop. The timeout remains only for a mount that cannot probe its pages.

We could not reproduce the wrong read. The model now preempts a write between its copy and its request, and a reader before its unlock, but
800 such seeds passed without the new wait too. `WaitsUntilTheCallerOfAReadRequestHasUnlockedItsPage` tests only the wait itself.
