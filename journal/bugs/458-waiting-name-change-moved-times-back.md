# A waiting change of names moved a directory's times back

Left open by [411](411-clock-read-before-a-wait.md).

## Symptom

Host 1's `mkdir` waits for a partition to heal, and host 0 creates a file in that directory meanwhile. Afterwards the directory has the earlier time.
A waiting `link` did the same to the file's change time.

## Cause

The request has the time at which its last attempt began, and one attempt can wait without a limit.

## Fix

The request also has the change times that the host knew, as a change of attributes has. If an inode has another, later one when its step applies,
the step's time is 1 ns after that. The rule of 411 gave an equal time, so a program that had read the other host's change would have missed this one.
Both kinds of change now use `AdjustOperationTime`.

The cost is about 15 bytes for each inode, in the request and in its steps. Old log entries lack the extension, and keep their effect.

## Test

`test_times_advance_beyond_a_change_during_the_wait`.
