# A late space report counts

Continues [952](952-late-space-reports.md).

**Cause.** A metadata leader asked all nodes of its shard together, and dropped each reply that took over 300 ms. A slow node's full first disk therefore caused no refusal.

**Fix.** Each node has its own request, with a timeout of 2 s, and its last report holds meanwhile. A slow or silent node thus delays no other node's report.

**Still open.** A chunk leader drops a report that takes over 300 ms, and then admits uploads without regard to that node.

**Test.** `test_a_late_space_report_refuses_metadata`, which fails on release 0.3.0.
