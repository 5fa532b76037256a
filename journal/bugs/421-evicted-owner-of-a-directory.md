# An evicted host with synced data left `host list`

Found by an independent tester (a model).

## Symptom

A host has synced new files in a directory that it owns. After `host evict` it is in no report, and `host forget` needs no `--accept-data-loss`.

## Cause

An eviction retains a copy of each owned file, and those copies were the only sign of uncommitted data. A directory leaves none.

## Fix

The eviction marks the journal if it owns any inode. The salvage or `host forget` removes the mark, and a marked journal never departs.
A new field of the log entry selects this, so an earlier release's evictions keep their effect, and stay unmarked.

Listing every evicted journal was rejected: 0.1.0 keeps forgotten ones in the same table.

## Test

`DepartureTest.EvictedOwnerOfADirectoryStaysListedUntilItIsForgotten`.
