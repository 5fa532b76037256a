"""A pool with rack labels survives the loss of a rack, or its status says that it does not."""

import time

import pytest

from harness.commands import wait_until
from harness.files import MIB, generate_bytes, write_file


def list_warning_codes(cluster):
    return {warning["code"] for warning in cluster.get_status()["warnings"]}


def count_replicas(cluster):
    return sum(node["replica_count"] for node in cluster.get_status()["nodes"])


@pytest.mark.parametrize("rack_count", [1, 2])
def test_health_is_not_ok_while_a_shard_depends_on_one_rack(start_cluster, rack_count):
    cluster = start_cluster(hosts=0, racks=rack_count)
    wait_until(lambda: list_warning_codes(cluster) == {"too_few_racks"})
    status = cluster.get_status()
    assert status["health"] == "degraded" and status["can_stop_node"]


@pytest.mark.parametrize("rack_count", [None, 3])
def test_health_is_ok_with_three_racks_or_no_labels(start_cluster, rack_count):
    cluster = start_cluster(hosts=0, racks=rack_count)
    wait_until(lambda: cluster.get_status()["health"] == "ok")


def test_a_removal_that_puts_too_many_fragments_in_one_rack_is_refused_and_reported(start_cluster):
    cluster = start_cluster(nodes=6, racks=5, hosts=0, erasure_code="4+1", metadata_shards=2)
    cluster.wait_until_healthy()
    refusal = cluster.run_admin("node", "remove", "node-4", check=False)
    assert refusal.returncode == 1 and "--accept-fewer-racks" in refusal.stderr
    cluster.run_admin("node", "remove", "node-4", "--accept-fewer-racks")
    wait_until(lambda: "too_few_racks" in list_warning_codes(cluster))
    assert cluster.get_status()["health"] == "degraded"


def test_a_nearly_full_pool_regains_its_voters_after_an_outage(start_cluster):
    options = {"node_capacity": "64MiB", "dead_node_timeout": "2s", "journal_size": "16MiB"}
    cluster = start_cluster(nodes=8, racks=4, hosts=1, **options)
    cluster.wait_until_healthy()
    replica_count = count_replicas(cluster)
    file_count = 0
    while any(node["available_bytes"] > 6 * MIB for node in cluster.get_status()["nodes"]):
        write_file(cluster.get_mount(0) / str(file_count), generate_bytes(MIB, seed=file_count))
        cluster.drain(0)
        file_count += 1
    cluster.kill("node-1")
    time.sleep(6)  # The node counts as dead, and its extra voters leave their shards.
    cluster.start("node-1")
    cluster.wait_until_healthy(ignored_codes=["low_space"])
    cluster.collect_garbage()
    wait_until(lambda: count_replicas(cluster) == replica_count, description="all voters return")
    assert list_warning_codes(cluster) <= {"low_space", "no_space_to_heal"}
    cluster.assert_consistent()
    cluster.kill("node-0", "node-4")
    wait_until(lambda: cluster.get_status()["leaderless_shard_count"] == 0)
