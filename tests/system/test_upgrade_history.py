"""The promises hold in a pool of two releases: through an upgrade, a downgrade and the finish."""

import subprocess
import time

import pytest

from harness.commands import HIVEFS
from harness.releases import (
    LEVEL_1_HIVEFS,
    NEWEST_LEVEL,
    RELEASE_LEVELS,
    start_previous_cluster,
    with_each_release,
)
from history.audit import Audit
from history.schedule import Schedule
from test_history import CLUSTER_OPTIONS, assert_promises_hold


def restart_with(audit, program, targets):
    for target in targets:
        audit.cluster.wait_until_healthy()
        audit.cluster.programs[target] = program
        if target in audit.cluster.hosts:
            audit.faults.remount(target)
        else:
            with audit.faults.crash([target], "stop"):
                pass


def finish_after_power_cut(audit, *flags):
    """Cuts the power of a node during the first attempt."""
    cluster = audit.cluster
    cluster.wait_until_healthy()
    command = [HIVEFS, "upgrade", "finish", *flags, "--config", cluster.admin_config]
    with subprocess.Popen(command) as process:
        time.sleep(audit.random.uniform(0, 0.3))
        with audit.faults.crash([audit.random.choice(cluster.nodes)]):
            process.kill()
    cluster.wait_until_healthy()
    cluster.run_admin("upgrade", "finish", *flags)


@pytest.mark.timeout(600)
@with_each_release
def test_promises_hold_through_an_upgrade_a_downgrade_and_the_finish(
    start_cluster, tmp_path, request, old_program
):
    seed = request.config.getoption("fault_seed")
    options = CLUSTER_OPTIONS[seed % len(CLUSTER_OPTIONS)]
    cluster = start_previous_cluster(
        start_cluster, old_program, hosts=3, fault_injection=True, gc_interval="300ms", **options
    )
    audit = Audit(cluster, tmp_path / "history", seed)
    request.addfinalizer(audit.workers.kill_all)
    audit.start_load()
    schedule = Schedule(audit)
    nodes = audit.random.sample(cluster.nodes, len(cluster.nodes))
    first_nodes, other_nodes = nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :]

    restart_with(audit, HIVEFS, [*first_nodes, "host-0"])
    schedule.run_node_faults(2)
    restart_with(audit, HIVEFS, [*other_nodes, "host-1"])
    schedule.run_node_faults(1)

    restart_with(audit, old_program, [*first_nodes, "host-0"])
    schedule.run_node_faults(2)
    restart_with(audit, old_program, other_nodes)
    schedule.run_node_faults(1)

    restart_with(audit, HIVEFS, nodes)
    finish_after_power_cut(audit)
    assert cluster.get_levels() == (NEWEST_LEVEL, RELEASE_LEVELS[old_program])
    schedule.run_node_faults(2)

    restart_with(audit, HIVEFS, ["host-0", "host-2"])
    finish_after_power_cut(audit, "--hosts")
    assert cluster.get_levels() == (NEWEST_LEVEL, NEWEST_LEVEL)
    schedule.run_node_faults(1)
    assert_promises_hold(audit)


@pytest.mark.timeout(600)
def test_promises_hold_while_a_pool_of_the_previous_release_is_converted(
    start_cluster, tmp_path, request
):
    """Two of the three hosts keep running the previous release."""
    options = CLUSTER_OPTIONS[0] | {"nodes": 7, "replicas": 3}
    cluster = start_previous_cluster(
        start_cluster, hosts=3, fault_injection=True, gc_interval="300ms", **options
    )
    audit = Audit(cluster, tmp_path / "history", request.config.getoption("fault_seed"))
    request.addfinalizer(audit.workers.kill_all)
    audit.start_load()
    schedule = Schedule(audit)
    restart_with(audit, HIVEFS, [*cluster.nodes, "host-0"])
    cluster.run_admin("upgrade", "finish")

    command = ("pool", "set", "--erasure-code=4+2")
    cluster.run_admin(*command, "--no-wait")
    with audit.faults.crash(cluster.nodes):
        pass
    schedule.run_node_faults(3)
    cluster.run_admin(*command)
    schedule.run_node_faults(1)
    assert cluster.get_status()["erasure_code"] == "4+2"
    assert_promises_hold(audit)


@pytest.mark.timeout(600)
def test_promises_hold_in_a_coded_pool_of_two_releases(start_cluster, tmp_path, request):
    options = CLUSTER_OPTIONS[0] | {"nodes": 7, "erasure_code": "4+2"}
    cluster = start_previous_cluster(
        start_cluster, LEVEL_1_HIVEFS, hosts=3, fault_injection=True, gc_interval="300ms", **options
    )
    audit = Audit(cluster, tmp_path / "history", request.config.getoption("fault_seed"))
    request.addfinalizer(audit.workers.kill_all)
    audit.start_load()
    restart_with(audit, HIVEFS, [*cluster.nodes[::2], "host-0"])
    Schedule(audit).run_node_faults(4)
    assert_promises_hold(audit)
