# `fsck` failed during writes with `--replicas 2`

Found by an independent tester (a model).

## Symptom

With no fault, `fsck` reports new chunks as over-replicated, and names intact files.

## Cause

The third voter receives each chunk, and drops it once the holders have it. [The fix for a slow node](415-fsck-with-a-slow-node.md) assumed that
only a slow holder causes such copies.

## Fix

They also count as temporary if the shard has more base voters than holders. `fsck` gives their number as `unsettled_chunks`. So that
a copy that is never dropped still fails a test, the simulator, the history audit and `assert_consistent` require 0 after `gc --wait`.

## Test

`test_fsck_is_clean_during_writes_with_two_replicas`. It reads the new field, so the tester's script is what showed the bug on 0.2.0.
