"""With one replica, a node starts without its disk and its state directory."""

import shutil
import time

import pytest

from harness.commands import wait_until
from harness.files import KIB, generate_bytes, hash_file, write_file


def list_warning_codes(cluster):
    return [entry["code"] for entry in cluster.get_status()["warnings"]]


def replace_machine(cluster, index):
    """Removes the disk and the state directory's records of a stopped node. Returns the disk."""
    for record in cluster.get_config_path(f"node-{index}").parent.glob(f"*-{index + 1}.*"):
        record.unlink()
    return (cluster.directory / f"node-{index}").rename(cluster.directory / "original-disk")


def restore_disk(cluster, node, original_disk):
    cluster.kill(node)
    shutil.rmtree(cluster.directory / node)
    original_disk.rename(cluster.directory / node)
    cluster.start(node)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("has_finished_epoch", [True, False])
def test_a_replaced_node_bootstraps_no_empty_shard(start_cluster, has_finished_epoch):
    cluster = start_cluster(nodes=3, hosts=1, replicas=1, gc_interval="1h")
    path = cluster.get_mount(0) / "file"
    expected_hash = write_file(path, generate_bytes(2048 * KIB, 0))
    cluster.drain(0)
    if has_finished_epoch:
        cluster.collect_garbage()
    cluster.kill("node-1")
    original_disk = replace_machine(cluster, 1)
    cluster.start("node-1")
    wait_until(
        lambda: "majority_lost" in list_warning_codes(cluster),
        timeout=60 if has_finished_epoch else 5,
    )
    # A backup of the pool directory can precede the bootstrap.
    (cluster.directory / "bootstrap.permit").touch()
    result = cluster.run_admin("bootstrap", check=False)
    assert result.returncode == 1 and "the pool has stored data" in result.stderr

    restore_disk(cluster, "node-1", original_disk)
    assert hash_file(path) == expected_hash
    cluster.assert_consistent()


def test_a_replaced_sole_control_voter_waits_for_its_disk(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, replicas=1)
    path = cluster.get_mount(0) / "file"
    expected_hash = write_file(path, generate_bytes(64 * KIB, 0))
    cluster.drain(0)
    cluster.collect_garbage()
    cluster.kill("host-0", "node-0")
    original_disk = replace_machine(cluster, 0)
    cluster.start("node-0")
    with pytest.raises(AssertionError):
        wait_until(lambda: cluster.get_status()["health"] == "ok", timeout=5)
    for command in (["bootstrap"], ["node", "confirm-disk", "node-0"]):
        result = cluster.run_admin(*command, check=False)
        assert result.returncode == 1 and "data" in result.stderr and "loss" in result.stderr

    restore_disk(cluster, "node-0", original_disk)
    cluster.start("host-0")
    assert hash_file(path) == expected_hash


@pytest.mark.parametrize("node_count", [1, 3])
def test_a_replaced_node_serves_after_an_accepted_loss(start_cluster, node_count):
    cluster = start_cluster(nodes=node_count, hosts=0, replicas=1)
    cluster.kill("node-0")
    replace_machine(cluster, 0)
    cluster.start("node-0")
    assert cluster.get_status()["health"] == "unavailable"

    def accept_loss():
        cluster.run_admin("node", "confirm-disk", "node-0", "--accept-data-loss")
        return cluster.get_status()["health"] != "unavailable"

    wait_until(accept_loss)
    cluster.up(hosts=1)
    write_file(cluster.get_mount(0) / "file", generate_bytes(2048 * KIB, 0))
    cluster.drain(0)
    cluster.assert_consistent()


@pytest.mark.parametrize("node_count", [1, 3])
def test_a_new_pool_waits_for_one_bootstrap(start_cluster, node_count):
    cluster = start_cluster(nodes=node_count, hosts=0, replicas=1, gc_interval="1h")
    cluster.down()
    for index in range(node_count):
        shutil.rmtree(replace_machine(cluster, index))
    permit = cluster.directory / "bootstrap.permit"
    assert not permit.exists()
    permit.touch()  # Now the pool is as `hivefs init` leaves it.
    for _ in range(2):
        cluster.kill("node-*")
        cluster.start("node-*")
        time.sleep(2)
        assert "bootstrap_required" in list_warning_codes(cluster)
    assert "run `hivefs bootstrap`" in cluster.read_log("node-0")

    assert f"Bootstrapped {node_count} nodes" in cluster.run_admin("bootstrap").stdout
    assert not permit.exists()
    cluster.kill("node-*")
    cluster.start("node-*")
    cluster.wait_until_healthy()
    assert "No node awaits" in cluster.run_admin("bootstrap").stdout


@pytest.mark.parametrize("has_original_disk", [True, False])
def test_a_former_holder_does_not_replace_an_emptied_node(start_cluster, has_original_disk):
    cluster = start_cluster(replicas=1, gc_interval="1h", metadata_shards=1, chunk_shards=8)
    cluster.up(nodes=4)
    cluster.wait_until_healthy()
    path = cluster.get_mount(0) / "file"
    expected_hash = write_file(path, generate_bytes(4096 * KIB, 0))
    cluster.drain(0)
    cluster.kill("node-3")
    original_disk = replace_machine(cluster, 3)
    cluster.start("node-3")
    time.sleep(5)  # An election would have ended.
    assert cluster.get_status()["health"] == "unavailable"
    assert "majority_lost" in list_warning_codes(cluster)

    if has_original_disk:
        restore_disk(cluster, "node-3", original_disk)
    else:
        cluster.run_admin("node", "confirm-disk", "node-3", "--accept-data-loss")
        wait_until(lambda: cluster.get_status()["health"] != "unavailable")
        wait_until(lambda: "data_lost" in list_warning_codes(cluster))
        expected_hash = write_file(path, generate_bytes(4096 * KIB, 1))
        cluster.drain(0)
    assert hash_file(cluster.get_mount(1) / "file") == expected_hash
