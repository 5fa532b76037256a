"""The comparison of snapshots with a history rejects planted violations."""

import pytest

from history.checks.report import History, Report
from history.records import Operation
from history.snapshots import Snapshot, check_snapshots
from history.workloads.moves import NAMES

RESULT, MARKER = "frames/0|result", "frames/0|done"
# host-0 confirms the result at time 3, and host-1 then creates the marker.
OPERATIONS = [
    Operation("create", "host-0", begin=1, end=1.5, confirmed=3, writes={RESULT: "empty"}),
    Operation("write", "host-0", begin=2, end=2.5, confirmed=3, writes={RESULT: "whole"}),
    Operation("create", "host-1", begin=4, end=5, confirmed=5, writes={MARKER: "empty"}),
]


@pytest.mark.parametrize(
    "begin, end, lacking_hosts, frames, is_valid",
    [
        (0, 9, set(), {}, True),
        (0, 9, set(), {RESULT: "empty"}, True),
        (0, 9, set(), {RESULT: "whole", MARKER: "empty"}, True),
        (0, 9, set(), {RESULT: "empty", MARKER: "empty"}, False),
        (0, 9, set(), {MARKER: "empty"}, False),
        (0, 9, {"host-0"}, {RESULT: "empty", MARKER: "empty"}, True),
        (0, 9, {"host-1"}, {RESULT: "empty", MARKER: "empty"}, False),
        (6, 9, set(), {RESULT: "whole"}, False),
        (0, 3, set(), {RESULT: "whole", MARKER: "empty"}, False),
        (0, 9, set(), {RESULT: "other bytes"}, False),
        (0, 9, set(), {"frames/0|unknown": "empty"}, False),
    ],
)
def test_snapshot_must_have_one_instant(begin, end, lacking_hosts, frames, is_valid):
    snapshot = Snapshot("name", begin, end, lacking_hosts, frames, moved_names=NAMES)
    report = Report()
    check_snapshots(History(OPERATIONS, 0), [snapshot], report)
    assert (report.violations == []) == is_valid
