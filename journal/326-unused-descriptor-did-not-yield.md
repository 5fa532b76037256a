# An unused SQLite connection kept its database

**Found by** an independent tester (a model). A connection that had run no statement made another host's `INSERT` fail after
the write wait.

**Cause.** A descriptor yielded only after it had used a lock ([091](091-locks-and-ownership.md)), and SQLite takes none at its open.

**Fix.** A recall says whether the host that needs the file has a lock on it. If so, a descriptor that has not changed the
file yields too. A descriptor that has written or truncated without a lock stays exclusive, as does every descriptor against a host without a lock.
The release first writes mapped pages back, which counts as a change.

**Cost.** One field in `RecallRequest`. A program that maps a file, uses no lock and has not stored yet can now lose the file to a host with a
lock. Its later stores then follow the rules for any yielded file.

**Tests.** `test_an_unused_connection_yields_its_database` in `test_yielding_owners.py`.
`test_a_writer_without_locks_does_not_yield_to_a_lock_holder` checks the limit of the fix.
