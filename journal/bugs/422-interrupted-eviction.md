# An interrupted eviction could not be repeated

Found by an independent tester (a model).

## Symptom

`host evict` fails after reaching some shards. A host that has only locks then leaves `host list`, a second `host evict` finds no
such journal, and 10 to 13 of 32 locks stay.

## Cause

The list left out a journal with no data as soon as any shard had evicted it.

## Fix

A journal is listed while any shard has not evicted it, and the warning `host_partly_evicted` tells the operator to repeat the command.

## Test

`DepartureTest.PartlyEvictedJournalStaysListed`.
