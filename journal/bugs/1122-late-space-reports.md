# A late space report counts

Continues [952](952-late-space-reports.md).

**Cause.** A metadata leader asked all nodes of its shard together, and dropped each reply that took over 300 ms. A slow node's full first disk therefore caused no refusal.

**Fix.** Each node has its own request, with a timeout of 2 s, and its last report holds meanwhile. A slow or silent node thus delays no other node's report.

A chunk leader likewise took a report that was 300 ms late for unlimited space. Its request now also lasts up to 2 s. An upload still waits at most 300 ms,
and then uses the node's previous report, so a slow node delays no upload for longer than before. `RepairsDoNotStarveTheLogOfASlowNode`, which stopped the earlier attempt, passes.

**Still open.** A node whose replies take over 2 s cannot be told from an unreachable one, and limits nothing. While a report is late, uploads can exceed the budget of the previous report.

**Test.** `test_a_late_space_report_refuses_metadata`, which fails on release 0.3.0, and `ALateReportOfAFullNodeRefusesUploads`, which fails without the change to the chunk leader.
