# `fsck` named only 1,000 damaged files

Found by an independent tester (a model).

## Symptom

After the loss of a disk with `--replicas 1`, `fsck --deep` named 1,000 of 1,987 unreadable files, and did not say that the list was cut.

## Cause

The files were found from the report's 1,000 example chunks, and each metadata shard returned at most 1,000 files.

## Fix

The hashes of lost chunks are a complete list beside the examples. A shard's audit returns after 262,144 of them, and continues in the next request, so
no message exceeds its limit. The search for files is paged by hashes and by inodes. `omitted_problems` counts the descriptions that are left out.

The command needs 32 bytes of memory for each lost chunk, and each page scans the file maps once.

## Test

`AuditTest.NamesEveryDamagedFile`, with pages of 300. It uses new fields, so only the tester's script was run on 0.2.0.
