# `fsck` counted a silent holder as empty

Found in the documents by a reviewer (a model), and shown by an independent tester (a model).

## Symptom

With a holder paused for 20 s, `fsck --deep` reports intact chunks as under-replicated, and does not name the node. With one replica
it calls them lost, and tells the operator to write the files again.

## Cause

After 7 s of errors, the listing of a node's copies ended as if it were complete.

## Fix

The audit records each replica whose listing failed. A chunk that those nodes can bring to its replica count is unchecked, not damaged.
`fsck` still exits 1, and names the nodes and their errors. Files whose only copies may be there are in `unreachable_paths`.

Waiting for the node was rejected, because the runbook needs the affected files of a dead one.

## Test

`AuditTest.DoesNotCallAChunkLostThatASilentHolderMayHave` and `ReportsACorruptReplicaBesideASilentHolder`. `ReportsAMissingReplica` had
required the wrong answer for a killed node, and now requires the node's name. `test_fsck.py` covers a copy that a running node lacks.
