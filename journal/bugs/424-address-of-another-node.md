# A dead node was "up" if its address led to another node

Found by an independent tester (a model).

## Symptom

With a reassigned address, `status` shows all nodes up, and `fsck` exits 0 although each chunk has two copies.

## Cause

Both took the answer from a node's address as that node's.

## Fix

Both compare the answering node's id with the expected one. The node is then down, or unchecked, with a message that names the other.
`node confirm-disk` reached the wrong node too, and now names the one that it means.

## Test

`test_a_node_whose_address_leads_to_another_is_down` fails on 0.2.0. The tester's script covers `fsck`.
