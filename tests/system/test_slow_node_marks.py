"""Nodes become slow together, or one after another."""

import os
import threading
import time

import pytest

from harness.commands import wait_until
from harness.files import MIB, write_file
from harness.threads import repeat_in_threads


@pytest.mark.large
def test_nodes_with_slow_links_are_marked(start_cluster, choose_size):
    if choose_size(True, False):
        pytest.skip("needs --full-size, and processors that can fill links of 1 Gbit/s")
    cluster = start_cluster(nodes=6, racks=3, hosts=4, fault_injection=True)
    cluster.partition("node-1", "node-2", rate="119MiB")

    def write_new_data():
        thread_id = threading.get_native_id()
        write_file(cluster.get_mount(thread_id % 4) / str(thread_id), os.urandom(16 * MIB))

    def count_marks():
        return sum(warning["code"] == "node_slow" for warning in cluster.get_status()["warnings"])

    with repeat_in_threads(write_new_data, 8):
        wait_until(lambda: count_marks() == 2, 20, interval=1)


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
