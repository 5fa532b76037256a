"""Nodes start while some of their disks are absent, and the disks return later."""

import os
import shutil
import time
from contextlib import contextmanager

import pytest

from harness.commands import run_command, run_hivefs, wait_until
from harness.files import KIB, generate_bytes, hash_file, write_file

NODES = ["node-0", "node-1", "node-2"]
# Longer than a node needs to checkpoint its containers and remove those that it takes for empty.
COMPACTION_SECONDS = 3


def start_filled_cluster(start_cluster, **options):
    """Returns a cluster with many small containers, and the hashes of its files by name."""
    cluster = start_cluster(hosts=1, node_capacity="32MiB", **options)
    hashes = {}
    for index in range(24):
        content = generate_bytes(256 * KIB, index)
        hashes[str(index)] = write_file(cluster.get_mount(0) / str(index), content)
        cluster.drain(0)
    cluster.collect_garbage()
    cluster.down()
    return cluster, hashes


def assert_intact(cluster, hashes):
    cluster.up()
    assert {name: hash_file(cluster.get_mount(0) / name) for name in hashes} == hashes
    cluster.wait_until_healthy()
    cluster.assert_consistent()


@contextmanager
def hide_directories(paths):
    for path in paths:
        path.rename(path.with_suffix(".hidden"))
        path.mkdir()
    yield
    for path in paths:
        shutil.rmtree(path)
        path.with_suffix(".hidden").rename(path)


def has_warning(cluster, code):
    return code in [warning["code"] for warning in cluster.get_status()["warnings"]]


def list_containers(directory):
    return {path.name for path in directory.rglob("*.chunks")}


@pytest.mark.parametrize("has_disk_records", [True, False])
def test_nodes_without_their_first_disks_keep_their_containers(start_cluster, has_disk_records):
    cluster, hashes = start_filled_cluster(start_cluster, disks=2)
    containers = list_containers(cluster.directory)
    if not has_disk_records:  # As in a pool of version 0.1.0.
        for path in list(cluster.directory.rglob("*.disks")):
            path.unlink()
    with hide_directories([cluster.directory / node / "disk-0" for node in NODES]):
        for _ in range(2):
            cluster.start(*NODES)
            # GC compacts, so a node that takes its containers for empty would delete them now.
            cluster.run_admin("gc", "--wait", "--timeout=3s", check=False)
            assert list_containers(cluster.directory) >= containers
            wait_until(lambda: has_warning(cluster, "majority_lost"))
            time.sleep(COMPACTION_SECONDS)
            cluster.kill(*NODES)
    assert list_containers(cluster.directory) == containers
    assert_intact(cluster, hashes)


def test_one_node_that_remembers_the_pool_keeps_all_from_founding_it_again(start_cluster):
    cluster, hashes = start_filled_cluster(start_cluster)
    for path in cluster.directory.glob("config/node-[12]/*.disks"):
        path.unlink()
    with hide_directories([cluster.directory / node for node in NODES]):
        cluster.start(*NODES)
        wait_until(lambda: "disks: node-0, node-1, node-2" in cluster.run_admin("status").stdout)
        cluster.kill(*NODES)
    assert_intact(cluster, hashes)


def test_sole_copies_survive_the_loss_of_the_index(start_cluster):
    cluster, hashes = start_filled_cluster(start_cluster, replicas=1)
    shutil.rmtree(cluster.directory / "node-0" / "store")
    cluster.start(*NODES)
    wait_until(lambda: has_warning(cluster, "majority_lost"))
    cluster.run_admin("node", "confirm-disk", "node-0", "--accept-data-loss")
    cluster.collect_garbage()
    assert_intact(cluster, hashes)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a tmpfs")
@pytest.mark.parametrize("disk", ["disk-0", "disk-1"])
def test_node_writes_nothing_under_an_unused_mount_point(start_cluster, disk):
    cluster, hashes = start_filled_cluster(start_cluster, disks=2)
    mount_point = cluster.directory / "node-0" / disk
    shutil.rmtree(mount_point)
    mount_point.mkdir()
    run_command("mount", "-t", "tmpfs", "disk", mount_point)
    assert_intact(cluster, hashes)
    cluster.kill("node-0")
    run_command("umount", "--lazy", mount_point)  # Its io_uring can outlive the process.

    start = run_hivefs("cluster", "start", cluster.directory, "node-0", check=False)
    assert "is not mounted" in cluster.read_log("node-0")
    assert (start.returncode == 0) == (disk == "disk-1")
    if disk == "disk-1":
        wait_until(lambda: has_warning(cluster, "disk_failed"))
        cluster.assert_consistent()
        cluster.kill("node-0")
    assert not list(mount_point.iterdir())

    run_command("mount", "-t", "tmpfs", "replacement", mount_point)
    assert_intact(cluster, hashes)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create a bind mount")
def test_absent_bind_mount_of_the_same_filesystem_counts_as_unmounted(start_cluster, tmp_path):
    cluster = start_cluster(hosts=0)
    cluster.kill("node-0")
    mount_point = cluster.directory / "node-0"
    source = mount_point.rename(tmp_path / "source")
    mount_point.mkdir()
    run_command("mount", "--bind", source, mount_point)
    cluster.start("node-0")
    cluster.kill("node-0")
    run_command("umount", "--lazy", mount_point)
    start = run_hivefs("cluster", "start", cluster.directory, "node-0", check=False)
    assert "is not mounted" in start.stderr
    assert not list(mount_point.iterdir())


def test_emptied_directories_take_no_writes_until_they_are_removed(start_cluster):
    cluster, hashes = start_filled_cluster(start_cluster, disks=2)
    directories = [cluster.directory / node / "disk-1" for node in NODES]
    with hide_directories(directories):
        cluster.start(*NODES, "host-0")
        hashes["new"] = write_file(cluster.get_mount(0) / "new", generate_bytes(4096 * KIB, 100))
        cluster.drain(0)
        cluster.down()
        assert not any(list(directory.iterdir()) for directory in directories)
        assert "has been emptied" in cluster.read_log("node-0")
    assert_intact(cluster, hashes)

    cluster.kill("node-0")
    shutil.rmtree(directories[0])
    assert_intact(cluster, hashes)


def test_idle_pool_frees_the_containers_of_a_restarted_node(start_cluster):
    cluster, hashes = start_filled_cluster(start_cluster, gc_interval="5s")
    cluster.up()
    cluster.wait_until_healthy()
    cluster.kill("node-2")
    for name in hashes:
        (cluster.get_mount(0) / name).unlink()
    cluster.run_cluster_command("stop", "host-0")
    cluster.run_admin("gc", "--wait", check=False)  # Reports that node-2 is down.
    assert not list_containers(cluster.directory / "node-0")
    cluster.start("node-2")
    wait_until(lambda: not list_containers(cluster.directory / "node-2"), timeout=60)


def test_a_running_node_writes_nothing_below_a_detached_disk(start_cluster, tmp_path):
    cluster = start_cluster(hosts=0, disks=2)
    mount_point = cluster.directory / "node-1" / "disk-1"
    mount_point.rename(tmp_path / "detached")
    mount_point.mkdir()
    time.sleep(3)
    assert not list(mount_point.iterdir())


def test_a_running_node_writes_nothing_below_its_detached_first_disk(start_cluster, tmp_path):
    cluster = start_cluster(hosts=1)
    mount_point = cluster.directory / "node-1"
    mount_point.rename(tmp_path / "detached")
    mount_point.mkdir()
    (cluster.get_mount(0) / "directory").mkdir()
    time.sleep(3)
    cluster.run_admin("host", "forget", "other-host", "--force")  # Changes the shard map.
    time.sleep(1)
    assert not list(mount_point.iterdir())


def test_a_node_starts_without_a_second_disk_whose_stamp_is_damaged(start_cluster):
    cluster = start_cluster(hosts=0, disks=2)
    cluster.kill("node-1")
    stamp = cluster.directory / "node-1" / "disk-1" / "node.stamp"
    stamp.write_bytes(b"damaged")
    cluster.start("node-1")
    wait_until(lambda: has_warning(cluster, "disk_failed"))
    assert stamp.read_bytes() == b"damaged"


def test_a_revocation_survives_a_detached_first_disk(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, hosts=1)
    mount_point = cluster.directory / "node-0"
    cluster.run_cluster_command("stop", "host-0")
    time.sleep(2)
    mount_point.rename(tmp_path / "detached")
    mount_point.mkdir()
    cluster.run_admin("host", "forget", "host-0")
    time.sleep(2)  # The reconciler saves the revocation in the background.
    cluster.kill("node-0")
    mount_point.rename(tmp_path / "below")
    (tmp_path / "detached").rename(mount_point)
    cluster.start("node-0")
    result = run_hivefs("status", "--config", cluster.get_config_path("host-0"), check=False)
    assert "revoked" in result.stderr
