"""The first disk of a node keeps space for its log and its key-value store."""

import os
import shutil

import pytest

from harness.commands import run_command
from harness.files import MIB
from harness.commands import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a tmpfs")
RESERVED_BYTES = 32 * MIB


def mount_small_disks(cluster, *sizes):
    cluster.run_cluster_command("stop", "node-0")
    for index, size in enumerate(sizes):
        disk = cluster.directory / "node-0" / f"disk-{index}"
        copy = disk.rename(f"{disk}.copy")
        disk.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", f"size={size}", "disk", disk)
        run_command("cp", "-a", f"{copy}/.", disk)
    cluster.start("node-0")
    return cluster.directory / "node-0" / "disk-0"


def fill_disk(disk, free_bytes):
    run_command("fallocate", "-l", str(shutil.disk_usage(disk).free - free_bytes), disk / "filler")


def test_the_reserve_admits_removals_but_no_new_metadata(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, metadata_shards=1, disks=2)
    disk = mount_small_disks(cluster, 8 * RESERVED_BYTES)
    (cluster.get_mount(0) / "owned").mkdir()
    paths = [cluster.get_mount(0) / "owned" / "file", cluster.get_mount(1) / "file"]
    for path in paths:
        path.touch()
    fill_disk(disk, RESERVED_BYTES * 5 // 8)
    for path in paths:
        with pytest.raises(OSError, match="No space"):
            wait_until(lambda path=path: os.setxattr(path, "user.name", b"value"))
        for create_name in (os.link, os.symlink):
            with pytest.raises(OSError, match="No space"):
                create_name(path, f"{path}.new")
        path.touch()
        path.unlink()
    cluster.drain(0)
    cluster.collect_garbage()
    (disk / "filler").unlink()
    for path in paths:
        wait_until(lambda path=path: run_command("mkdir", path, check=False).returncode == 0)


def test_containers_leave_the_reserve_of_the_first_disk(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, replicas=1, disks=2)
    disk = mount_small_disks(cluster, 8 * RESERVED_BYTES, 4 * RESERVED_BYTES)
    fill_disk(disk, RESERVED_BYTES + 8 * MIB)
    for index in range(32):
        (cluster.get_mount(0) / str(index)).write_bytes(os.urandom(MIB))
        cluster.drain(0)
    assert not list(disk.rglob("*.chunks"))


@pytest.mark.xfail(reason="RocksDB writes files when it opens", strict=False)
def test_a_node_starts_on_a_full_first_disk(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0, replicas=1, disks=2)
    disk = mount_small_disks(cluster, 2 * RESERVED_BYTES)
    cluster.kill("node-0")
    fill_disk(disk, 0)
    cluster.start("node-0")
