"""Placement follows the nodes' capacities, and commands and status know the space that is left."""

import errno
import itertools
import re

import pytest

from harness.commands import wait_until
from harness.files import MIB, generate_bytes, write_file


def set_capacity(cluster, node, mebibytes):
    cluster.run_cluster_command("stop", node)
    path = cluster.get_config_path(node)
    text = re.sub(r"(?m)^capacity = .*", f'capacity = "{mebibytes}MiB"', path.read_text())
    path.write_text(text)
    cluster.start(node)


def list_warning_codes(cluster):
    return {warning["code"] for warning in cluster.get_status()["warnings"]}


class Files:
    """Files of 1 MiB on host 0."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.seeds = []
        self.next_seeds = itertools.count()

    def add_file(self):
        """Returns False after ENOSPC."""
        seed = next(self.next_seeds)
        path = self.cluster.get_mount(0) / str(seed)
        try:
            write_file(path, generate_bytes(MIB, seed=seed))
        except OSError as error:
            assert error.errno == errno.ENOSPC
            path.unlink(missing_ok=True)
            return False
        self.seeds.append(seed)
        self.cluster.drain(0)
        return True

    def fill_pool(self, fraction):
        while True:
            status = self.cluster.get_status()
            if status["available_bytes"] <= (1 - fraction) * status["capacity_bytes"]:
                return
            for _ in range(1 + status["available_bytes"] // MIB // 8):
                self.add_file()

    def verify(self):
        for seed in self.seeds:
            content = (self.cluster.get_mount(1) / str(seed)).read_bytes()
            assert content == generate_bytes(MIB, seed=seed)


def test_a_larger_node_receives_a_larger_share(start_cluster):
    cluster = start_cluster(nodes=6, chunk_shards=14, node_capacity="200MiB")
    files = Files(cluster)
    for _ in range(24):
        files.add_file()
    assert cluster.get_status()["stranded_bytes"] < 10 * MIB

    set_capacity(cluster, "node-0", 400)
    wait_until(lambda: cluster.get_status()["usable_bytes"] > 1380 * MIB, timeout=60)
    cluster.wait_until_healthy()
    cluster.assert_consistent()
    large, *others = (node["stored_bytes"] for node in cluster.get_status()["nodes"])
    assert large == pytest.approx(2 * sum(others) / len(others), rel=0.15)
    files.verify()


def test_status_names_the_rack_that_strands_space(start_cluster):
    cluster = start_cluster(hosts=0, racks=3, node_capacity="200MiB")
    set_capacity(cluster, "node-1", 100)
    cluster.wait_until_healthy()
    status = cluster.get_status()
    assert (status["usable_bytes"], status["stranded_bytes"]) == (300 * MIB, 200 * MIB)
    assert status["limiting_node"] == "node-1"
    assert status["limiting_rack"] == status["nodes"][1]["rack"]
    assert status["node_loss_fill_limit"] is None
    assert f"rack {status['limiting_rack']} fills first" in cluster.run_admin("status").stdout


def test_a_full_pool_gains_the_share_of_an_added_node(start_cluster):
    # The new node takes 9% of each other node, so most of their containers stay over 90% live.
    options = {"node_capacity": "48MiB", "journal_size": "8MiB"}
    cluster = start_cluster(nodes=10, chunk_shards=110, metadata_shards=2, **options)
    files = Files(cluster)
    files.fill_pool(1)
    full_count = len(files.seeds)

    def has_gained_share():
        files.add_file()
        return len(files.seeds) >= full_count * 1.08

    cluster.up(nodes=11)
    wait_until(has_gained_share, timeout=120)
    files.verify()


def test_status_says_when_a_loss_would_not_heal_and_when_it_does_not(start_cluster):
    options = {"node_capacity": "64MiB", "dead_node_timeout": "2s", "journal_size": "8MiB"}
    cluster = start_cluster(nodes=4, **options)
    cluster.wait_until_healthy()
    limit = cluster.get_status()["node_loss_fill_limit"]
    assert f"heals up to {limit:.0%} full" in cluster.run_admin("status").stdout
    files = Files(cluster)
    files.fill_pool(limit - 0.1)
    assert "no_space_to_heal" not in list_warning_codes(cluster)
    files.fill_pool(limit + 0.06)
    assert "no_space_to_heal" in list_warning_codes(cluster)

    result = cluster.run_admin("node", "remove", "node-3", check=False)
    assert result.returncode == 1 and "lack the space" in result.stderr
    assert {node["state"] for node in cluster.get_status()["nodes"]} == {"up"}

    cluster.kill("node-3")
    wait_until(lambda: "healing_blocked" in list_warning_codes(cluster))
    status = cluster.get_status()
    assert 0 < status["healing_shortfall_bytes"] <= 1.01 * status["missing_copy_bytes"]

    for seed in files.seeds[len(files.seeds) // 3 :]:
        (cluster.get_mount(0) / str(seed)).unlink()
    del files.seeds[len(files.seeds) // 3 :]
    cluster.drain(0)
    cluster.run_admin("gc", "--wait", check=False)
    wait_until(lambda: cluster.get_status()["under_replicated_chunk_count"] == 0, timeout=60)
    assert cluster.get_status()["healing_shortfall_bytes"] == 0
    files.verify()


def test_removing_the_last_node_of_the_third_rack_needs_a_flag(start_cluster):
    cluster = start_cluster(nodes=4, racks=3, hosts=0)
    cluster.wait_until_healthy()
    result = cluster.run_admin("node", "remove", "node-1", check=False)
    assert result.returncode == 1 and "loss of one rack" in result.stderr
    assert cluster.get_status()["health"] == "ok"
    cluster.run_admin("node", "remove", "node-1", "--accept-fewer-racks")
    assert "too_few_racks" in list_warning_codes(cluster)


def test_a_slow_removal_shows_what_it_has_left(start_cluster):
    cluster = start_cluster(nodes=4, hosts=1)
    cluster.run_cluster_command("stop", "node-*")
    for index in range(4):
        path = cluster.get_config_path(f"node-{index}")
        path.write_text(path.read_text().replace("[node]", '[node]\nrepair_rate = "1MiB"'))
    cluster.start("node-*")
    cluster.wait_until_healthy()
    write_file(cluster.get_mount(0) / "file", generate_bytes(400 * MIB, seed=1))
    cluster.drain(0)
    stored_bytes = cluster.get_status()["nodes"][3]["stored_bytes"]

    result = cluster.run_admin("node", "remove", "node-3", "--timeout=5s", check=False)
    assert "left to copy" in result.stderr
    wait_until(lambda: cluster.get_status()["remaining_move_seconds"])
    assert 0 < cluster.get_status()["remaining_move_bytes"] < stored_bytes
    assert "left to copy" in cluster.run_admin("status", check=False).stdout


def test_an_erasure_coded_pool_counts_fragments_and_follows_capacities(start_cluster):
    options = {"erasure_code": "4+2", "node_capacity": "100MiB"}
    cluster = start_cluster(nodes=9, chunk_shards=30, **options)
    cluster.wait_until_healthy()
    assert cluster.get_status()["capacity_bytes"] == pytest.approx(900 * MIB / 1.5, rel=0.01)
    files = Files(cluster)
    for _ in range(24):
        files.add_file()

    set_capacity(cluster, "node-0", 40)
    wait_until(lambda: cluster.get_status()["usable_bytes"] > 750 * MIB, timeout=60)
    cluster.wait_until_healthy()
    cluster.assert_consistent()
    status = cluster.get_status()
    assert status["under_replicated_chunk_count"] == 0
    small, *others = (node["stored_bytes"] for node in status["nodes"])
    assert small < 0.5 * min(others)
    files.verify()
