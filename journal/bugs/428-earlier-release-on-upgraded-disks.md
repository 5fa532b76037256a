# Release 0.2.0 started on upgraded disks

Found by an independent tester (a model).

## Symptom

Started by mistake after the upgrade, 0.2.0 led shards and wrote to their logs, until it met an entry that it could not decode. The tester saw no damage.

## Cause

The node directory kept format version 2, although log entries and stored values had gained fields and rules.

## Fix

The version is 3. A start accepts 2, and rewrites the first disk's stamp before it opens any data. That costs one synced file, once.

The first version rewrote every stamp. A tester of it (a model) showed that a full second disk then counted as failed.

## Test

`test_format_fixtures.py` requires version 3 in the first disks' stamps, and 2 in the others, after a pool of an earlier release has been opened.
