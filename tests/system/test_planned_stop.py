"""A node that stops on SIGTERM keeps its replicas."""

import time

import pytest

from harness.commands import wait_until
from harness.files import MIB, generate_bytes, hash_file, write_file
from test_absent_node import list_warning_codes
from test_membership import assert_exact_replicas, list_nodes


def can_stop_node(cluster):
    return cluster.run_admin("status", "--check-stop", check=False).returncode == 0


@pytest.mark.erasure_codes("4+2")
def test_restart_repairs_only_the_bytes_written_meanwhile(start_cluster, redundancy):
    cluster = start_cluster(nodes=redundancy.record_count + 3, racks=3, dead_node_timeout="2s")
    old_content = generate_bytes(32 * MIB * redundancy.data_count, seed=1)
    digests = {"old": write_file(cluster.get_mount(0) / "old", old_content)}
    cluster.drain(0)
    cluster.collect_garbage()
    wait_until(lambda: can_stop_node(cluster))
    nodes_before = list_nodes(cluster)

    cluster.run_cluster_command("stop", "node-0")
    digests["new"] = write_file(cluster.get_mount(0) / "new", generate_bytes(4 * MIB, seed=2))
    cluster.drain(0)
    time.sleep(4)
    status = cluster.get_status()
    messages = {warning["code"]: warning["message"] for warning in status["warnings"]}
    assert status["health"] == "degraded" and not status["can_stop_node"]
    assert messages["node_stopped"].startswith("node-0 ")
    assert list_nodes(cluster)["node-0"]["state"] == "stopped"
    assert not can_stop_node(cluster)

    cluster.start("node-0")
    wait_until(lambda: can_stop_node(cluster))
    nodes = list_nodes(cluster)
    missed_bytes = nodes.pop("node-0")["repaired_bytes"]
    # The leader of an erasure-coded shard assigns no record to a stopped member.
    assert missed_bytes == 0 if redundancy.erasure_code else 0 < missed_bytes <= 4 * MIB
    # A holder that lags on a loaded machine repairs new chunks too. A move would copy 16 MiB.
    repaired_bytes = [
        nodes[name]["repaired_bytes"] - nodes_before[name]["repaired_bytes"] for name in nodes
    ]
    assert sum(repaired_bytes) <= 4 * MIB
    assert_exact_replicas(cluster)
    assert {name: hash_file(cluster.get_mount(1) / name) for name in digests} == digests


def test_node_is_replaced_after_planned_stop_timeout(start_cluster):
    cluster = start_cluster(nodes=4, hosts=1, dead_node_timeout="2s")
    write_file(cluster.get_mount(0) / "file", generate_bytes(4 * MIB))
    cluster.down()
    for index in range(4):
        path = cluster.get_config_path(f"node-{index}")
        text = path.read_text().replace("[node]\n", '[node]\nplanned_stop_timeout = "3s"\n')
        path.write_text(text)
    cluster.up()
    wait_until(lambda: can_stop_node(cluster))
    cluster.run_cluster_command("stop", "node-0")
    wait_until(lambda: list_warning_codes(cluster) == {"node_down"})
    chunk_counts = [node.get("chunk_count") for node in list_nodes(cluster).values()]
    assert chunk_counts == [None] + 3 * [cluster.get_status()["chunk_count"]]
