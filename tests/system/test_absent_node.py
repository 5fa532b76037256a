"""With four or five voters, a pool restarts without one node and needs no operator."""

import shutil
import time

import pytest

from harness.commands import REPOSITORY, run_command, wait_until
from test_format_fixtures import start_archived_cluster
from test_membership import assert_exact_replicas, list_nodes
from test_node_recovery import DETECTION_SECONDS, read_hashes, write_version


def list_warning_codes(cluster):
    return {warning["code"] for warning in cluster.get_status()["warnings"]}


def wait_for_enlarged_quorums(cluster):
    def is_reported():
        codes = list_warning_codes(cluster)
        return "enlarged_quorum" in codes and not codes & {"restart_wait", "shards_unavailable"}

    wait_until(is_reported)


def count_voters_per_shard(cluster):
    nodes = list_nodes(cluster).values()
    replica_count = sum(node.get("replica_count", 0) for node in nodes)
    return replica_count / max(1, sum(node.get("leader_count", 0) for node in nodes))


@pytest.mark.parametrize("first_node_count", [5, 3])
def test_site_restart_without_one_node_loses_nothing_with_a_restored_disk(
    start_cluster, tmp_path, first_node_count
):
    cluster = start_cluster(nodes=first_node_count, racks=3, dead_node_timeout="600s")
    hashes = write_version(cluster, 1)
    cluster.up(nodes=5, dead_node_timeout="600s")
    wait_until(lambda: count_voters_per_shard(cluster) == 5)
    assert_exact_replicas(cluster)
    data_directory, backup = cluster.directory / "node-1", tmp_path / "backup"
    cluster.kill("node-1")
    run_command("cp", "-a", data_directory, backup)
    cluster.start("node-1")
    cluster.wait_until_healthy()

    # Version 2 commits on the absent node, the restored one and node-2.
    cluster.kill("node-3", "node-4")
    time.sleep(DETECTION_SECONDS)
    hashes |= write_version(cluster, 2)
    cluster.kill("node-0", "node-1", "node-2")
    shutil.rmtree(data_directory)
    backup.rename(data_directory)
    cluster.start("node-[1-4]")

    assert read_hashes(cluster, hashes) == hashes
    hashes |= write_version(cluster, 3)
    wait_for_enlarged_quorums(cluster)
    cluster.start("node-0")
    cluster.wait_until_healthy()
    assert_exact_replicas(cluster)
    assert read_hashes(cluster, hashes) == hashes


@pytest.mark.erasure_codes("4+2")
def test_node_that_a_site_power_cut_destroyed_is_replaced(start_cluster, redundancy):
    node_count = redundancy.record_count + 3
    cluster = start_cluster(nodes=node_count, racks=3, dead_node_timeout="3s", fault_injection=True)
    hashes = write_version(cluster, 1)
    cluster.cut_power("*")
    cluster.start("node-[1-8]", "host-*")
    assert read_hashes(cluster, hashes) == hashes
    cluster.run_admin("node", "remove", "node-0")
    cluster.wait_until_healthy()
    assert_exact_replicas(cluster)
    # Majorities suffice again, so a whole rack can fail.
    cluster.kill("node-[147]")
    hashes |= write_version(cluster, 2)
    assert read_hashes(cluster, hashes) == hashes


def test_rolling_restart_continues_after_a_node_has_died(start_cluster):
    cluster = start_cluster(nodes=5, dead_node_timeout="600s")
    hashes = write_version(cluster, 0)
    cluster.kill("node-0")
    for index in range(1, 5):
        cluster.kill(f"node-{index}")
        cluster.start(f"node-{index}")
        hashes |= write_version(cluster, index)
        assert read_hashes(cluster, hashes) == hashes
    wait_for_enlarged_quorums(cluster)


def test_pool_of_the_first_release_gains_voters_with_no_command(start_cluster, tmp_path):
    archive_path = REPOSITORY / "tests/fixtures/pool-0.1.0-four-nodes.tar.xz"
    with start_archived_cluster(archive_path, tmp_path, start_cluster) as cluster:
        wait_until(lambda: count_voters_per_shard(cluster) == 4)
        cluster.wait_until_healthy()
        hashes = write_version(cluster, 1)
        assert_exact_replicas(cluster)
        cluster.kill("node-*")
        cluster.start("node-[1-3]")
        assert read_hashes(cluster, hashes) == hashes
        write_version(cluster, 2)
