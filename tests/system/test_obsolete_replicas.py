"""A loss is accepted on nodes whose replicas precede a move, while current voters are down."""

import re
import shutil
import time

import pytest

from harness.backups import Backup
from harness.commands import wait_until
from harness.files import KIB, generate_bytes, hash_file, write_file


def list_replica_nodes(cluster, shard):
    pattern = rf".*(?:(?:leads|replica of) shard {shard}\b|shard {shard} on node)"
    events = {node: re.findall(pattern, log) for node, log in cluster.read_logs().items()}
    return {node for node, lines in events.items() if lines and "removed" not in lines[-1]}


@pytest.mark.large
def test_accepted_loss_keeps_a_shard_that_has_left_the_restored_node(start_cluster):
    cluster = start_cluster(
        nodes=1, replicas=1, metadata_shards=12, chunk_shards=4, dead_node_timeout="3s"
    )
    cluster.run_cluster_command("stop", "node-0")
    backup = Backup(cluster, ["node-0"])
    cluster.up(nodes=13)
    cluster.collect_garbage()
    names = [f"directory-{index}/file" for index in range(120)]
    for name in names:
        (cluster.get_mount(0) / name).parent.mkdir()
        (cluster.get_mount(0) / name).touch()
    cluster.run_cluster_command("stop", "host-*")
    control_nodes = list_replica_nodes(cluster, 1)
    stopped_nodes = min(
        (list_replica_nodes(cluster, shard) for shard in range(2, 14)),
        key=lambda nodes: ("node-0" in nodes, len(nodes & control_nodes)),
    )
    cluster.kill("node-0", *stopped_nodes)
    backup.restore()
    cluster.start("node-0")
    time.sleep(6)
    cluster.run_admin("node", "confirm-disk", "node-0", "--accept-data-loss")
    time.sleep(6)
    cluster.start(*stopped_nodes)
    time.sleep(5)
    cluster.start("host-1")
    assert [name for name in names if not (cluster.get_mount(1) / name).exists()] == []


def accept_loss_after_growth(cluster, restored_nodes, node_count, stopped_nodes):
    """Leaves `stopped_nodes` down. Returns the hash of a file that follows the backup."""
    cluster.kill(*restored_nodes)
    backup = Backup(cluster, restored_nodes)
    cluster.up(nodes=node_count)
    cluster.collect_garbage()
    expected_hash = write_file(cluster.get_mount(0) / "file", generate_bytes(4096 * KIB, "new"))
    cluster.drain(0)
    cluster.run_cluster_command("stop", "host-*")
    cluster.collect_garbage()
    cluster.kill(*restored_nodes, *stopped_nodes)
    backup.restore()
    cluster.start(*restored_nodes)
    time.sleep(3)
    for node in restored_nodes:
        cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss")
    time.sleep(3)
    return expected_hash


def test_accepted_loss_on_a_former_majority_keeps_the_current_one(start_cluster):
    cluster = start_cluster(nodes=3, metadata_shards=1, chunk_shards=2)
    stopped_nodes = ["node-2", "node-3", "node-4"]
    expected_hash = accept_loss_after_growth(cluster, ["node-0", "node-1"], 6, stopped_nodes)
    cluster.start(*stopped_nodes)
    cluster.wait_until_healthy()
    cluster.start("host-1")
    assert hash_file(cluster.get_mount(1) / "file") == expected_hash
    assert not any("rebuilding" in cluster.read_log(node) for node in stopped_nodes)
    cluster.assert_consistent()


def test_obsolete_replica_continues_once_its_successors_start_empty(start_cluster):
    cluster = start_cluster(nodes=1, metadata_shards=1, chunk_shards=1)
    stopped_nodes = ["node-1", "node-2"]
    accept_loss_after_growth(cluster, ["node-0"], 4, stopped_nodes)

    def confirm_disk(node):
        return cluster.run_admin("node", "confirm-disk", node, "--accept-data-loss").stdout

    wait_until(lambda: "still wait for node-1, node-2" in confirm_disk("node-0"))
    for node in stopped_nodes:
        shutil.rmtree(cluster.directory / node)
    cluster.start(*stopped_nodes)

    def confirm_disks():
        for node in ("node-0", *stopped_nodes):
            confirm_disk(node)
        return cluster.get_status()["leaderless_shard_count"] == 0

    wait_until(confirm_disks, interval=1)


def test_accepted_loss_keeps_the_sole_voter_of_a_moved_chunk_shard(start_cluster):
    cluster = start_cluster(nodes=5, replicas=1, metadata_shards=1, chunk_shards=30)
    accept_loss_after_growth(cluster, ["node-0"], 6, ["node-5"])
    cluster.start("node-5")
    wait_until(lambda: cluster.get_status()["leaderless_shard_count"] == 0)
    cluster.collect_garbage()
    assert "rebuilding" not in cluster.read_log("node-5")
