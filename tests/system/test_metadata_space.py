"""The first disk of a node keeps space for its log and its key-value store."""

import contextlib
import os
import shutil
import threading

import pytest

from harness.commands import run_command, run_hivefs
from harness.files import MIB
from harness.commands import wait_until
from harness.known_issues import expect_known_issue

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


def wait_until_xattrs_are_refused(descriptor):
    with pytest.raises(OSError, match="No space"):
        wait_until(lambda: os.setxattr(descriptor, "user.name", b"value"))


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


def test_the_reserve_admits_no_clones(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, replicas=1, metadata_shards=1, disks=2)
    disk = mount_small_disks(cluster, 8 * RESERVED_BYTES)
    mount = cluster.get_mount(0)
    (mount / "source").write_bytes(os.urandom(4 * MIB))
    cluster.drain(0)
    with open(mount / "source", "rb") as source, open(mount / "clone", "wb") as clone:
        fill_disk(disk, RESERVED_BYTES * 5 // 8)
        wait_until_xattrs_are_refused(clone.fileno())
        with pytest.raises(OSError, match="No space"):
            os.copy_file_range(source.fileno(), clone.fileno(), 4 * MIB)


def test_the_reserve_admits_no_holes(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, replicas=1, metadata_shards=1, disks=2)
    disk = mount_small_disks(cluster, 8 * RESERVED_BYTES)
    path = cluster.get_mount(0) / "image"
    path.write_bytes(os.urandom(MIB))
    cluster.drain(0)
    with open(path, "r+b", buffering=0) as image:
        fill_disk(disk, RESERVED_BYTES * 5 // 8)
        wait_until_xattrs_are_refused(image.fileno())
        result = run_command("fallocate", "-p", "-o8K", "-l4K", path, check=False)
        assert "No space" in result.stderr
        with pytest.raises(OSError, match="No space"):
            os.pwrite(image.fileno(), bytes(4096), 65536)
        image.truncate(0)


def test_an_outdated_refusal_does_not_block_a_disconnected_host(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, metadata_shards=1, disks=2, fault_injection=True)
    disk = mount_small_disks(cluster, 8 * RESERVED_BYTES)
    with open(cluster.get_mount(0) / "file", "wb") as file:
        fill_disk(disk, RESERVED_BYTES * 5 // 8)
        wait_until_xattrs_are_refused(file.fileno())
        cluster.partition("host-0")
        (disk / "filler").unlink()
        is_set = threading.Event()

        def try_set_xattr():
            with contextlib.suppress(OSError):
                os.setxattr(file.fileno(), "user.name", b"new")
                is_set.set()
            return is_set.is_set()

        threading.Thread(target=wait_until, args=(try_set_xattr,), daemon=True).start()
        try:
            assert is_set.wait(20)
        finally:
            cluster.heal("host-0")


def test_a_late_space_report_refuses_metadata(start_cluster):
    cluster = start_cluster(hosts=1, metadata_shards=1, disks=2, fault_injection=True)
    disk = mount_small_disks(cluster, 8 * RESERVED_BYTES)
    cluster.run_cluster_command("partition", "node-0", delay_ms=200)
    fill_disk(disk, RESERVED_BYTES * 5 // 8)
    with pytest.raises(OSError, match="No space"):
        wait_until(lambda: os.setxattr(cluster.get_mount(0), "user.name", b"value"), timeout=8)


def test_an_appended_disk_frees_the_reserve_of_the_first_disk(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, metadata_shards=1, disks=2)
    disk = mount_small_disks(cluster, 8 * RESERVED_BYTES, 4 * RESERVED_BYTES)
    fill_disk(disk.with_name("disk-1"), MIB)
    content = os.urandom(RESERVED_BYTES)
    (cluster.get_mount(0) / "file").write_bytes(content)
    cluster.drain(0)
    fill_disk(disk, RESERVED_BYTES * 5 // 8)
    wait_until(lambda: cluster.get_status()["available_bytes"] == 0)
    assert "The first disk of node-0 lacks space" in str(cluster.get_status()["warnings"])
    cluster.run_cluster_command("stop", "node-0")
    disk.with_name("disk-2").mkdir()
    config = cluster.get_config_path("node-0")
    config.write_text(config.read_text().replace('disk-1"', 'disk-1", "../../node-0/disk-2"'))
    cluster.start("node-0")
    wait_until(lambda: cluster.get_status()["capacity_bytes"] > 12 * RESERVED_BYTES)
    wait_until(lambda: cluster.get_status()["available_bytes"] > 0)
    directory = cluster.get_mount(0) / "directory"
    wait_until(lambda: run_command("mkdir", directory, check=False).returncode == 0)
    cluster.kill("node-0")
    cluster.start("node-0")
    assert (cluster.get_mount(1) / "file").read_bytes() == content


def test_a_filled_first_disk_leaves_the_space_of_the_others(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0, replicas=1, disks=2)
    disk = mount_small_disks(cluster, 8 * RESERVED_BYTES, 8 * RESERVED_BYTES)
    fill_disk(disk, RESERVED_BYTES * 5 // 8)
    wait_until(lambda: cluster.get_status()["capacity_bytes"] < 8 * RESERVED_BYTES)
    with expect_known_issue("a node whose first disk lacks space counts as full"):
        assert cluster.get_status()["available_bytes"] > 0


def test_containers_leave_the_reserve_of_the_first_disk(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, replicas=1, disks=2)
    disk = mount_small_disks(cluster, 8 * RESERVED_BYTES, 4 * RESERVED_BYTES)
    fill_disk(disk, RESERVED_BYTES + 8 * MIB)
    for index in range(32):
        (cluster.get_mount(0) / str(index)).write_bytes(os.urandom(MIB))
        cluster.drain(0)
    assert not list(disk.rglob("*.chunks"))


def test_a_node_starts_on_a_full_first_disk(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, disks=2)
    disk = mount_small_disks(cluster, 2 * RESERVED_BYTES)
    (cluster.get_mount(0) / "file").write_bytes(b"content")
    cluster.drain(0)
    cluster.kill("node-0")
    fill_disk(disk, 0)
    cluster.start("node-0")
    assert (cluster.get_mount(1) / "file").read_bytes() == b"content"


def test_a_node_without_space_to_start_names_the_cause(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, disks=2)
    disk = mount_small_disks(cluster, 2 * RESERVED_BYTES)
    (cluster.get_mount(0) / "file").write_bytes(b"content")
    cluster.drain(0)
    cluster.kill("node-0")
    (disk / "store" / "BALLAST").unlink(missing_ok=True)
    fill_disk(disk, 0)
    result = run_hivefs("cluster", "start", cluster.directory, "node-0", check=False)
    assert "free space on its disk, and start again" in result.stderr
    (disk / "filler").unlink()
    cluster.start("node-0")
    assert (cluster.get_mount(1) / "file").read_bytes() == b"content"


def test_a_node_starts_on_a_disk_that_an_interrupted_merge_has_filled(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, chunk_shards=1, disks=2)
    disk = mount_small_disks(cluster, 4 * RESERVED_BYTES)
    content = os.urandom(4 * MIB)
    (cluster.get_mount(0) / "file").write_bytes(content)
    (cluster.get_mount(0) / "removed").write_bytes(os.urandom(16 * MIB))
    cluster.drain(0)
    (cluster.get_mount(0) / "removed").unlink()
    cluster.drain(0)
    cluster.collect_garbage()
    cluster.run_cluster_command("stop", "node-0")
    live_runs = set((disk / "index").glob("*.run"))
    assert live_runs
    # An earlier start has used the ballast.
    (disk / "store" / "BALLAST").unlink()
    fill_disk(disk, 0)
    (disk / "filler").rename(disk / "index" / "0123456789abcdef.run")
    cluster.start("node-0")
    assert set((disk / "index").glob("*.run")) == live_runs
    assert (cluster.get_mount(1) / "file").read_bytes() == content
    cluster.assert_consistent()
