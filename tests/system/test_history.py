"""The promises hold on real mounts, under load and faults (docs/development/testing.md)."""

import random
import time

import pytest

from history.audit import Audit
from history.checks.report import History, Report
from history.records import load_history
from history.schedule import Schedule
from history.snapshots import check_snapshots, take_snapshots

pytestmark = pytest.mark.sanitized

# The seed selects one. The short timeouts let a fault outlast them.
CLUSTER_OPTIONS = (
    {"nodes": 4, "journal_size": "8MiB", "write_wait": "1s", "dead_node_timeout": "5s"},
    {"nodes": 4, "journal_size": "8MiB"},
    {"nodes": 5, "journal_size": "64MiB", "write_wait": "2s"},
    {"nodes": 4, "journal_size": "16MiB", "write_wait": "1s", "replicas": 2},
    {"nodes": 7, "racks": 3, "journal_size": "8MiB", "write_wait": "1s", "dead_node_timeout": "5s"},
)
# Their checks need a particular fault, or its coincidence with a call, which a run may lack.
FAULT_PROMISES = {"drain", "monotonic reads", "offline writes", "visibility"}
FAULT_PROMISES |= {"salvage", "eviction", "full pool"}


@pytest.fixture
def start_audit(start_cluster, tmp_path, request):
    """Returns a function that starts the load on a new cluster, with further cluster options."""

    def start(**options):
        seed = request.config.getoption("fault_seed")
        options = CLUSTER_OPTIONS[seed % len(CLUSTER_OPTIONS)] | options
        cluster = start_cluster(hosts=3, fault_injection=True, gc_interval="300ms", **options)
        audit = Audit(cluster, tmp_path / "history", seed)
        request.addfinalizer(audit.workers.kill_all)
        audit.start_load()
        return audit, Schedule(audit)

    return start


def assert_promises_hold(audit, *required_promises):
    audit.faults.wait_for_shard_split()
    audit.faults.counts["seconds"] = round(audit.get_elapsed_seconds())
    print("faults:", dict(sorted(audit.faults.counts.items())))
    report = audit.check_promises()
    print("checks:", dict(sorted(report.check_counts.items())))
    if report.violations:
        pytest.fail(report.format_violations(), pytrace=False)
    assert set(report.list_unchecked_promises()) <= FAULT_PROMISES - set(required_promises)


def test_power_cuts_lose_nothing_that_was_confirmed(start_audit, pytestconfig):
    audit, schedule = start_audit()
    # The cuts follow each other too closely for a host to count as connected between them.
    time.sleep(2)
    while audit.faults.counts["host_power_cut"] < pytestconfig.getoption("power_cuts"):
        schedule.cut_host_power()
    assert_promises_hold(audit)


def run_all_faults(audit, schedule, seconds):
    schedule.run_round()
    while audit.get_elapsed_seconds() < seconds:
        schedule.run_long_outage()
        schedule.run_quorum_loss()
        schedule.run_round()
    assert_promises_hold(audit, "visibility")
    assert audit.faults.counts["shard_split"] > 0


def test_promises_hold_under_all_faults(start_audit, pytestconfig):
    run_all_faults(*start_audit(), pytestconfig.getoption("fault_seconds"))


def test_snapshots_match_the_history_under_faults(start_audit, pytestconfig, tmp_path):
    audit, schedule = start_audit()
    cluster = audit.cluster
    with take_snapshots(cluster, random.Random(audit.random.random())) as snapshots:
        while len(snapshots) < 3 or (
            audit.get_elapsed_seconds() < pytestconfig.getoption("fault_seconds")
        ):
            schedule.run_node_faults(2)
            schedule.cut_host_power()
    cluster.collect_garbage()
    for snapshot in snapshots:
        snapshot.read_files(cluster.get_mount(0))
    assert cluster.query_admin("fsck", check=False)["snapshot_errors"] == 0
    # A command that a fault has interrupted may have left a snapshot too.
    listed = cluster.query_admin("snapshot", "list")["snapshots"]
    names = [item["name"] for item in listed if item["state"] == "complete"]
    cluster.run_admin("snapshot", "remove", *names)
    assert_promises_hold(audit)

    report = Report()
    check_snapshots(History(load_history(tmp_path / "history"), 0), snapshots, report)
    print("snapshots:", [(len(each.frames), sorted(each.lacking_hosts)) for each in snapshots])
    if report.violations:
        pytest.fail(report.format_violations(), pytrace=False)
    assert any(snapshot.frames for snapshot in snapshots)


def test_promises_hold_under_journal_faults(start_audit, pytestconfig):
    audit, schedule = start_audit()
    while audit.get_elapsed_seconds() < pytestconfig.getoption("fault_seconds"):
        schedule.run_journal_faults()
    assert_promises_hold(audit, "salvage", "eviction")


def test_promises_hold_in_a_full_pool(start_audit, pytestconfig):
    audit, schedule = start_audit(node_capacity="512MiB", journal_size="8MiB")
    while audit.get_elapsed_seconds() < pytestconfig.getoption("fault_seconds"):
        schedule.run_full_pool()
    assert_promises_hold(audit, "full pool")


def test_promises_hold_in_an_erasure_coded_pool(start_audit, pytestconfig):
    options = {"erasure_code": "4+2", "replicas": None}
    audit, schedule = start_audit(nodes=7, racks=None, **options)
    run_all_faults(audit, schedule, pytestconfig.getoption("fault_seconds"))
