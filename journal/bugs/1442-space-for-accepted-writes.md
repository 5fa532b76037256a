# 1442: A write waits for journal space, and its fsync does not

A host accepted up to 77 MiB of writes into memory whatever its journal held. With a full journal and no hive, their `fsync` and `close`
then waited without a limit, and a power cut lost bytes that an application had tried to make durable.

## Options

| Option | Result |
|---|---|
| Each write takes a `JournalReservation` | Not built. Writes merge into batches and split into records, so reservations would have to follow them. A reservation also waits for the write buffer and for superblocks, which need no hive. |
| Charge each write the cost of an append | 4.6 KiB for each of 300,000 sequential one-byte writes exceeds the default journal. |
| Each writer reports its unjournaled bytes and runs | Built |

A run of sequential writes costs its bytes, one record, and one chunk header for each 16 KiB. A change is admitted while the journal's used bytes, all
such costs, and a slack of a sixteenth (at most 16 MiB) fit. The same test covers the memory of uncommitted records, which could also delay a flush.
A charge ends when its record is journaled, so a journal still fills almost completely.

With the default sizes the rule has no effect until the journal is about 85% full. With a journal of a few MiB it limits the bytes in flight, so a waiting
writer sends its chunks without the usual delay of 60 ms. In two alternating runs on a busy machine, one stream of new data committed 0.31 and 0.28 GB/s with a journal of 8 MiB,
against 0.52 and 0.49 before. With 64 and 900 MiB it was no slower.

## What remains

- The kernel's `fsync` takes the inode lock, which a waiting write to that file holds. The first version of the test synced beside such a write, and still failed.
- Writebacks of a mapping pass no admission, and have only the slack.
- A write of over three quarters of the journal is admitted into an empty one, and its `fsync` can wait.

## Tests

`test_fsync_of_accepted_writes_does_not_wait_for_the_hive` now ends the waiting writer before the `fsync`, uses four write patterns, cuts the power, and
compares every accepted byte. All four fail on 0.3.0. Its first form remains as the expected failure `test_fsync_does_not_wait_for_a_write_to_its_file`.
`LeakNoLockWhoseUnlockAwaitsTheirFile` needs a flush that waits for space, and now gets it from writes that ignore the capacity.
