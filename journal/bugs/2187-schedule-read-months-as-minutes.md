# `--keep 1M:12` kept twelve minutes

**Found by** an independent tester (a model) of the administrator's tools. In the schedules of CephFS, `M` is a month.

**Cause.** The parser of durations ignores the case of a unit.

**Fix.** A retention rule refuses `M`, and names `m` and `30d`. Other durations still accept it, since no timeout is meant in months and existing configurations may have it.

**Cost.** None.

**Test.** The rule is among the refused ones of `tests/system/test_snapshots.py`.
