"""Open bugs of restored nodes."""

import re
import time

import pytest

from harness.backups import Backup


@pytest.mark.xfail(reason="it cannot be told from a pool of one node that restarts", strict=False)
def test_first_machine_from_before_the_growth_waits_for_the_other_nodes(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, metadata_shards=1, chunk_shards=1)
    cluster.kill("host-0", "node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    cluster.up(nodes=3)
    cluster.collect_garbage()
    cluster.kill("host-0", "node-*")
    backup.restore()
    cluster.start("node-0")
    time.sleep(3)
    assert cluster.get_status()["health"] != "ok"


@pytest.mark.xfail(reason="no node knows that later numbers were allocated", strict=False)
def test_restore_of_all_machines_reuses_no_inode_number(start_cluster):
    cluster = start_cluster(nodes=1, hosts=2, metadata_shards=1, chunk_shards=1)
    cluster.run_cluster_command("stop", "host-*")
    cluster.kill("node-0")
    backup = Backup(cluster, ["node-0"], is_whole_machine=True)
    numbers = []
    for index in range(2):
        cluster.start("node-0", f"host-{index}")
        (cluster.get_mount(index) / "file").touch()
        numbers.append((cluster.get_mount(index) / "file").stat().st_ino)
        cluster.kill("node-0", f"host-{index}")
        if index == 0:
            backup.restore()
    assert numbers[0] != numbers[1]


def list_replica_nodes(cluster, shard):
    pattern = rf".*(?:(?:leads|replica of) shard {shard}\b|shard {shard} on node)"
    events = {node: re.findall(pattern, log) for node, log in cluster.read_logs().items()}
    return {node for node, lines in events.items() if lines and "removed" not in lines[-1]}


@pytest.mark.xfail(reason="the accepted loss lets an obsolete replica lead", strict=False)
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
