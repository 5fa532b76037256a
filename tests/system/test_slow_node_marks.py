"""Nodes become slow one after another."""

import time


def test_a_slow_node_is_marked_right_after_another_has_recovered(start_cluster):
    cluster = start_cluster(nodes=3, hosts=1, fault_injection=True)
    for node in ("node-1", "node-2"):
        cluster.partition(node, rate="128KiB")
        time.sleep(5)
        cluster.heal(node)
        warnings = cluster.get_status()["warnings"]
        assert any(item["code"] == "node_slow" and node in item["message"] for item in warnings)


def test_a_slow_node_is_marked_right_after_another_has_recovered_twice(start_cluster):
    cluster = start_cluster(nodes=3, hosts=1, fault_injection=True)
    for node in ("node-1", "node-2") * 2:
        cluster.partition(node, rate="128KiB")
        time.sleep(5)
        cluster.heal(node)
        warnings = cluster.get_status()["warnings"]
        assert any(item["code"] == "node_slow" and node in item["message"] for item in warnings)
