# A slow node counts as having unlimited space

**Found by** a model, as a lead. On real mounts, a node with a round trip of 400 ms and a nearly full first disk caused no refusal.

**Cause.** Chunk and metadata leaders drop a space report that takes over 300 ms, and treat its node as unreachable.

**Failed attempt.** Requests lasted up to 5 s, and a node's last report held meanwhile. Its tests passed, but `RepairsDoNotStarveTheLogOfASlowNode` then missed its rate
by 1 to 2% in two schedules. Whether that is a real cost is not known, so the change was not merged.

**Test.** `test_a_late_space_report_refuses_metadata`. [1122](1122-late-space-reports.md) has the fix.
