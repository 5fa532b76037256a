# A waiting `touch` moved the modify time back

Found by an independent tester (a model).

## Symptom

`touch` waits for another host's ownership, and then stores the time at which it began. `make` keeps an outdated target. A waiting
`truncate` did the same, and every waiting change of attributes moved the change time back.

## Cause

The host read its clock once, before the retry loop.

## Fix

Each attempt reads the clock, also for a change of names. That alone is not exact, because the leader recalls the owner within an
attempt. So a change of attributes also names the change time that the host had seen. If the inode has another one when the change
applies, the operation's time is raised to it.

Always taking the maximum would be simpler. But one host with a wrong clock would then leave a time in the future that no `touch` resets.

[458](458-waiting-name-change-moved-times-back.md) extends the second rule to changes of names.

## Test

`test_times_do_not_move_back` fails on 0.2.0. `test_touch_resets_a_future_time` guards against the simpler rule.
