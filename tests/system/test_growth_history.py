"""The promises hold while a pool of the previous release grows, with nodes of unequal sizes."""

import re

import pytest

from harness.commands import HIVEFS
from harness.releases import start_previous_cluster
from history.audit import Audit
from history.schedule import Schedule
from test_history import assert_promises_hold


@pytest.mark.timeout(600)
def test_promises_hold_while_an_upgraded_pool_grows(start_cluster, tmp_path, request, choose_size):
    options = {"journal_size": "8MiB", "gc_interval": "300ms", "node_capacity": "1GiB"}
    cluster = start_previous_cluster(
        start_cluster, hosts=3, racks=3, fault_injection=True, **options
    )
    cluster.restart_with(HIVEFS, *cluster.nodes, *cluster.hosts)
    cluster.run_admin("upgrade", "finish", "--hosts")
    audit = Audit(cluster, tmp_path / "history", request.config.getoption("fault_seed"))
    request.addfinalizer(audit.workers.kill_all)
    audit.start_load()
    schedule = Schedule(audit)

    for node_count in choose_size([6, 9], [6, 12, 24]):
        new_nodes = [f"node-{index}" for index in range(len(cluster.nodes), node_count)]
        cluster.up(nodes=node_count)
        cluster.nodes += new_nodes
        cluster.programs |= dict.fromkeys(new_nodes, HIVEFS)
        audit.faults.nodes += new_nodes
        with audit.faults.crash(new_nodes, "kill"):
            for path in map(cluster.get_config_path, new_nodes):
                text = re.sub(r"(?m)^capacity = .*", 'capacity = "2GiB"', path.read_text())
                path.write_text(text)
        schedule.run_node_faults(2)

    cluster.wait_until_healthy(timeout=180)
    status = cluster.get_status()
    assert len({node["capacity_bytes"] for node in status["nodes"]}) == 2
    assert status["usable_bytes"] >= 0.94 * status["raw_capacity_bytes"]
    assert_promises_hold(audit)
