# `--check-stop` approved the stop of the only relay

Found by an independent tester (a model).

## Symptom

With the link between two of three nodes cut, `status --check-stop` exits 0. Stopping the third makes every shard unavailable.

## Cause

`link_down` leaves health `ok`, and the check passed every such warning.

## Fix

`link_down` fails the check. The check names no node, and the pool does not know whether another node could relay. So the cost is that one
host's cut link holds a rolling restart until it is mended.

The simulator used the same function to wait between faults, also under a lasting cut link, and seed 3100221 then waited for ever. It keeps the
earlier condition, as `HasFullRedundancy`.

## Test

`test_work_continues_while_a_link_is_cut` has the assertion, and fails on 0.2.0.
