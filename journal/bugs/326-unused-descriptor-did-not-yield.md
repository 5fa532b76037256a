# An unused SQLite connection kept its database

**Found by** an independent tester (a model). A connection that had run no statement made another host's `INSERT` fail after
the write wait.

**Cause.** A descriptor yielded only after it had used a lock ([091](../decisions/091-locks-and-ownership.md)), and SQLite takes none at its open.

**A failed fix.** A recall said whether the host that needed the file had a lock on it, and a descriptor that had not changed the file then yielded too.
A reviewing tester (a model) showed that such a descriptor can have a writable mapping with no store yet. Its next store was discarded, and `msync`
failed. That is worse than the other host's `EBUSY`, so the change was undone.

`mmap` sends no request, so the mount cannot tell those two descriptors apart. Acquiring the file again at the next `READ` would cover the mapping's
fault, but any reader can cache the page for it, so every reader on the host would wait for the ownership. That was not built.

**Why no exact fix exists.** Detecting mappings would not be enough: a descriptor can be mapped after it has yielded. Until then, its requests are those of
the SQLite connection, an `OPEN` and a `READ` of the first page. The mount must answer the recall from those alone. If it yields, the later store of a program that
uses no lock is discarded, or with the unbuilt option gets `SIGBUS` while the other host keeps the file. If it does not, the other host gets `EBUSY`.
Only the second loses no store. We built no further attempt.

**State.** Open. A connection yields once it has run any statement.

**Tests.** `test_known_issues_ownership.py` shows the bug. `test_an_unused_mapping_does_not_yield_to_a_lock_holder` in `test_yielding_owners.py` fails with the
undone change, and `test_a_descriptor_that_is_mapped_later_does_not_yield_to_a_lock_holder` has the later mapping.
