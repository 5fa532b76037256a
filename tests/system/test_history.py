"""The promises hold for applications on real mounts, under load and faults (docs/testing.md)."""

import time

import pytest

from history.audit import Audit
from history.schedule import Schedule

pytestmark = pytest.mark.sanitized

# The seed selects one. The short timeouts let a fault outlast them.
CLUSTER_OPTIONS = (
    {"nodes": 4, "journal_size": "8MiB", "write_wait": "1s", "dead_node_timeout": "5s"},
    {"nodes": 4, "journal_size": "8MiB"},
    {"nodes": 5, "journal_size": "64MiB", "write_wait": "2s"},
    {"nodes": 4, "journal_size": "16MiB", "write_wait": "1s", "replicas": 2},
)
# Their checks need a coincidence of a call and a fault, which a short run may lack.
RARELY_CHECKED_PROMISES = {"drain", "monotonic reads", "offline writes", "visibility"}


@pytest.fixture
def audit(start_cluster, tmp_path, pytestconfig):
    seed = pytestconfig.getoption("fault_seed")
    options = CLUSTER_OPTIONS[seed % len(CLUSTER_OPTIONS)]
    cluster = start_cluster(hosts=3, fault_injection=True, gc_interval="300ms", **options)
    audit = Audit(cluster, tmp_path / "history", seed)
    yield audit
    audit.workers.kill_all()


def assert_promises_hold(audit, start_time):
    audit.faults.counts["seconds"] = round(time.monotonic() - start_time)
    print("faults:", dict(sorted(audit.faults.counts.items())))
    report = audit.check_promises()
    print("checks:", dict(sorted(report.check_counts.items())))
    if report.violations:
        pytest.fail(report.format_violations(), pytrace=False)
    assert set(report.list_unchecked_promises()) <= RARELY_CHECKED_PROMISES
    return report


def test_power_cuts_lose_nothing_that_was_confirmed(audit, pytestconfig):
    audit.start_load()
    schedule, start_time = Schedule(audit), time.monotonic()
    # The cuts follow each other too closely for a host to count as connected between them.
    time.sleep(2)
    while audit.faults.counts["host_power_cut"] < pytestconfig.getoption("power_cuts"):
        schedule.cut_host_power()
    assert_promises_hold(audit, start_time)


def test_promises_hold_under_all_faults(audit, pytestconfig):
    audit.start_load()
    schedule, start_time = Schedule(audit), time.monotonic()
    schedule.run_round()
    while time.monotonic() < start_time + pytestconfig.getoption("fault_seconds"):
        schedule.run_long_outage()
        schedule.run_quorum_loss()
        schedule.run_round()
    assert assert_promises_hold(audit, start_time).check_counts["visibility"] > 0
