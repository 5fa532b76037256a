"""Containers that move off a nearly full first disk."""

import os
import time

import pytest

from harness.commands import run_command, wait_until
from harness.files import MIB
from harness.offline_writes import open_while_partitioned, write_durably
from test_metadata_space import RESERVED_BYTES, fill_disk, mount_small_disks

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a tmpfs")


def start_cluster_with_containers_on_first_disk(start_cluster):
    """Returns the cluster and its two disks."""
    cluster = start_cluster(nodes=1, hosts=1, replicas=1, disks=2, fault_injection=True)
    first_disk = mount_small_disks(cluster, 8 * RESERVED_BYTES, 8 * RESERVED_BYTES)
    second_disk = first_disk.with_name("disk-1")
    fill_disk(second_disk, RESERVED_BYTES)
    wait_until(lambda: cluster.get_status()["capacity_bytes"] < 8 * RESERVED_BYTES)
    (cluster.get_mount(0) / "data").write_bytes(os.urandom(64 * MIB))
    cluster.drain(0)
    return cluster, first_disk, second_disk


def test_moved_containers_leave_the_reserve_for_journaled_data(start_cluster):
    cluster, first_disk, second_disk = start_cluster_with_containers_on_first_disk(start_cluster)
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], os.urandom(6 * MIB))
    fill_disk(first_disk, RESERVED_BYTES * 3 // 8)
    os.truncate(second_disk / "filler", (second_disk / "filler").stat().st_size - 20 * MIB)
    time.sleep(5)  # Several compaction passes.
    cluster.start("host-0")
    cluster.drain(0, timeout=60)


def test_failed_moves_are_not_repeated_for_each_container(start_cluster):
    cluster, first_disk, second_disk = start_cluster_with_containers_on_first_disk(start_cluster)
    os.truncate(second_disk / "filler", 0)
    usage = os.statvfs(second_disk)
    run_command("mount", "-o", f"remount,nr_inodes={usage.f_files - usage.f_ffree}", second_disk)
    fill_disk(first_disk, RESERVED_BYTES * 5 // 4)

    def count_failures():
        return cluster.read_log("node-0").count("cannot append")

    wait_until(count_failures)
    time.sleep(2)
    failure_count = count_failures()
    time.sleep(8)
    assert count_failures() - failure_count < 3
