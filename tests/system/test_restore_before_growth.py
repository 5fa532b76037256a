"""Whole machines are restored from before the pool grew, and the later nodes are down."""

import shutil

import pytest

from harness.backups import Backup
from harness.commands import run_hivefs, wait_until


def grow_pool(start_cluster, first_count, final_count):
    """Only host 0 sees the growth. Returns the cluster and a backup of the first nodes."""
    cluster = start_cluster(nodes=first_count, hosts=2, metadata_shards=1, chunk_shards=1)
    first_nodes = [f"node-{index}" for index in range(first_count)]
    cluster.run_cluster_command("stop", "host-1")
    cluster.kill(*first_nodes)
    backups = [Backup(cluster, nodes, is_whole_machine=True) for nodes in (first_nodes, ["host-1"])]
    cluster.up(nodes=final_count)
    cluster.run_cluster_command("stop", "host-1")
    backups[1].restore()
    (cluster.get_mount(0) / "file").write_text("after the growth")
    cluster.drain(0)
    cluster.collect_garbage()
    return cluster, backups[0]


def restore_first_nodes(cluster, backup, first_count):
    cluster.kill("node-*")
    backup.restore()
    cluster.start(*(f"node-{index}" for index in range(first_count)))


def get_mount_error(cluster, host, tmp_path):
    (tmp_path / "mount").mkdir(exist_ok=True)
    config = cluster.directory / "config" / host / "host.toml"
    flags = ["--config", config, "--connect-timeout=2s", "-f"]
    return run_hivefs("mount", tmp_path / "mount", *flags, check=False, timeout=20).stderr


@pytest.mark.parametrize("first_count, final_count", [(1, 3), (3, 5)])
def test_a_host_mounts_only_once_the_later_nodes_run(
    start_cluster, tmp_path, first_count, final_count
):
    cluster, backup = grow_pool(start_cluster, first_count, final_count)
    cluster.kill("host-0")
    restore_first_nodes(cluster, backup, first_count)
    assert cluster.get_status()["health"] == "unavailable"
    assert "before the pool grew" in get_mount_error(cluster, "host-0", tmp_path)
    if first_count == 3:
        return  # The restored majority has begun a second history, which the operator resolves.
    cluster.kill("node-0")
    cluster.start("node-1", "node-2")
    cluster.start("node-0")
    cluster.start("host-0")
    # The pool has one replica, so the file's chunk was on the restored disk.
    assert (cluster.get_mount(0) / "file").stat().st_size == len("after the growth")


def test_a_running_host_stops_a_sole_voter_until_the_loss_is_accepted(start_cluster, tmp_path):
    cluster, backup = grow_pool(start_cluster, 1, 3)
    restore_first_nodes(cluster, backup, 1)
    for node in ("node-1", "node-2"):
        shutil.rmtree(cluster.directory / "config" / node)  # Only host 0 has a record now.
    wait_until(lambda: "later_nodes_missing" in cluster.run_admin("status").stdout)
    assert "confirm-disk" in cluster.read_log("node-0")
    assert "before the pool grew" in get_mount_error(cluster, "host-1", tmp_path)

    cluster.kill("host-0")
    cluster.run_admin("node", "confirm-disk", "node-0", "--accept-data-loss")
    cluster.wait_until_healthy()
    cluster.start("host-*")
    (cluster.get_mount(0) / "new").write_text("after the loss")
    assert (cluster.get_mount(1) / "new").read_text() == "after the loss"


def test_a_host_that_was_added_after_the_growth_needs_no_journal(start_cluster, tmp_path):
    cluster, backup = grow_pool(start_cluster, 1, 3)
    cluster.kill("host-0")
    cluster.up(hosts=3)
    cluster.kill("host-*")
    (cluster.directory / "host-2" / "journal").unlink()
    restore_first_nodes(cluster, backup, 1)
    assert "before the pool grew" in get_mount_error(cluster, "host-2", tmp_path)
