# An interrupted copy had copied more than it reported

## Problem

The kernel discards the first and last page of a copy, even if they are dirty. So the mount answers `EOPNOTSUPP` to an unaligned copy into a file that may be mapped, and the kernel copies by writes.
To keep a copy of up to 1 MiB atomic, the mount applied it first and then skipped those writes. A signal could end them, and the call then reported fewer bytes than the file had.

## Fix

The mount answers before it copies, and the comparison of repeated writes is deleted. Such a copy now needs space and is not atomic, as on ext4.

The first version of this fix missed two cases, in which only the result showed the partial page, so that the mount answered `EOPNOTSUPP` after the copy. Both were found by reading the code.

- A signal ended a large aligned copy at a chunk boundary. Such a copy now continues to the end of the destination's page.
- The destination was opened for reading and writing during the request. That open now waits for the copy.

The late answer remains if a copy into a mappable file ends within a page because the source has just shrunk, or because of an error. A successful reply would discard stores there, which is worse than a low count.

## The history audit

The audit required each copy to be atomic. It still does for an aligned one. For an unaligned one, it accepts the prefixes that end with a page of the source or the destination, and only until a promise covers the whole call.
If a live mount refuses the rest, the file must have exactly the reported bytes. A refusal without a count must change nothing.

## Test

`test_an_interrupted_copy_reports_what_it_has_copied` and `AnInterruptedCloneEndsWithAPageOfTheDestination`.
