"""`hivefs disk` adds, drains and replaces the disks of a running node."""

import os
import shutil
from pathlib import Path

import pytest

from harness.commands import run_command, wait_until
from harness.files import MIB, generate_bytes, write_file

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a tmpfs")


def mount_disk(path, mebibytes):
    path.mkdir(exist_ok=True)
    run_command("mount", "-t", "tmpfs", "-o", f"size={mebibytes}m", "disk", path)
    return path


def list_disks(cluster):
    return {disk["path"]: disk for disk in cluster.query_admin("disk", "list", "node-0")["disks"]}


def list_states(cluster):
    return [disk["state"] for disk in list_disks(cluster).values()]


def get_first_disk(cluster, node="node-0"):
    return Path(cluster.query_admin("disk", "list", node)["disks"][0]["path"])


def run_disk_command(cluster, subcommand, path, *flags, **options):
    return cluster.run_admin("disk", subcommand, "node-0", path, *flags, **options)


def get_refusal(cluster, subcommand, path):
    states = list_states(cluster)
    result = run_disk_command(cluster, subcommand, path, check=False)
    assert result.returncode != 0
    assert list_states(cluster) == states
    return result.stderr


def commit_file(cluster, seed, mebibytes):
    write_file(cluster.get_mount(0) / str(seed), generate_bytes(mebibytes * MIB, seed=seed))
    cluster.drain(0)


def assert_file_reads(cluster, seed, mebibytes):
    content = (cluster.get_mount(1) / str(seed)).read_bytes()
    assert content == generate_bytes(mebibytes * MIB, seed=seed)


def start_sole_node(start_cluster, **options):
    """With one replica, no repair can hide a lost chunk."""
    cluster = start_cluster(nodes=1, replicas=1, **options)
    cluster.wait_until_healthy()
    return cluster, get_first_disk(cluster)


def test_chunks_move_to_an_added_disk_and_on_to_its_replacement(start_cluster, tmp_path):
    cluster, first_disk = start_sole_node(start_cluster)
    pid = cluster.list_targets()["node-0"]["pid"]
    commit_file(cluster, 1, 24)
    old_disk, new_disk = (mount_disk(tmp_path / name, 256) for name in ("old", "new"))

    run_disk_command(cluster, "add", f"{old_disk}/")
    assert "still needs it" in run_disk_command(cluster, "drain", first_disk).stdout
    commit_file(cluster, 2, 8)
    disks = list_disks(cluster)
    assert disks[str(first_disk)]["state"] == "metadata"
    assert disks[str(old_disk)]["live_bytes"] == pytest.approx(32 * MIB, rel=0.01)
    assert cluster.get_status()["capacity_bytes"] < 256 * MIB

    run_disk_command(cluster, "add", new_disk)
    run_disk_command(cluster, "drain", old_disk)
    wait_until(lambda: run_command("umount", old_disk, check=False).returncode == 0)
    assert cluster.list_targets()["node-0"]["pid"] == pid
    cluster.kill("node-0")
    cluster.start("node-0")
    cluster.wait_until_healthy()
    assert list(list_disks(cluster)) == [str(first_disk), str(new_disk)]
    assert list(old_disk.iterdir()) == []
    assert_file_reads(cluster, 1, 24)
    assert_file_reads(cluster, 2, 8)
    cluster.assert_consistent()


def test_a_drain_continues_after_power_cuts(start_cluster):
    cluster, first_disk = start_sole_node(start_cluster, disks=2, fault_injection=True)
    cluster.run_cluster_command("stop", "node-0")
    config = cluster.get_config_path("node-0")
    config.write_text(config.read_text().replace("[node]", '[node]\ncompaction_rate = "8MiB"'))
    cluster.start("node-0")
    commit_file(cluster, 1, 96)
    disk = first_disk.with_name("disk-1")
    result = run_disk_command(cluster, "drain", disk, "--timeout=2s", check=False)
    assert "left to copy" in result.stderr

    def get_live_bytes():
        return list_disks(cluster).get(str(disk), {}).get("live_bytes", 0)

    for seed in range(2):
        target_bytes = max(get_live_bytes() - MIB, 0)
        wait_until(lambda target_bytes=target_bytes: get_live_bytes() <= target_bytes, timeout=60)
        cluster.cut_power("node-0", seed=seed)
        cluster.start("node-0")
    wait_until(lambda: str(disk) not in list_disks(cluster), timeout=90)
    shutil.rmtree(disk)
    cluster.kill("node-0")
    cluster.start("node-0")
    assert_file_reads(cluster, 1, 96)
    cluster.assert_consistent()
    assert not disk.exists()


def test_an_unmounted_disk_is_replaced_or_removed_without_a_restart(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.wait_until_healthy()
    disks = [mount_disk(tmp_path / name, 256) for name in ("replaced", "removed")]
    for disk in disks:
        run_disk_command(cluster, "add", disk)
    first_disk = get_first_disk(cluster)
    run_disk_command(cluster, "drain", first_disk)
    commit_file(cluster, 1, 32)
    run_disk_command(cluster, "drain", first_disk, "--cancel")
    for disk in disks:
        run_command("umount", "--lazy", disk)
    wait_until(lambda: list_states(cluster) == ["active", "failed", "failed"])
    assert "is not mounted" in get_refusal(cluster, "add", disks[0])

    run_disk_command(cluster, "add", mount_disk(disks[0], 256))
    wait_until(lambda: run_disk_command(cluster, "drain", disks[1], check=False).returncode == 0)
    cluster.wait_until_healthy()
    assert list_states(cluster) == ["active", "active"]
    cluster.assert_consistent()
    cluster.kill("node-0")
    cluster.start("node-0")
    cluster.wait_until_healthy()
    assert list(list_disks(cluster)) == [str(first_disk), str(disks[0])]
    assert_file_reads(cluster, 1, 32)


def test_refused_commands_change_nothing(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.wait_until_healthy()
    first_disk = get_first_disk(cluster)
    commit_file(cluster, 1, 48)
    assert "no other active disk" in get_refusal(cluster, "drain", first_disk)
    assert "has no disk" in get_refusal(cluster, "drain", tmp_path)
    assert "must be absolute" in get_refusal(cluster, "add", "disk")
    assert "No such file" in get_refusal(cluster, "add", tmp_path / "absent")
    assert "in use" in get_refusal(cluster, "add", get_first_disk(cluster, "node-1"))
    (tmp_path / "link").symlink_to(first_disk)
    assert "in use" in get_refusal(cluster, "add", tmp_path / "link")
    run_disk_command(cluster, "add", mount_disk(tmp_path / "small", 48))
    assert "lack the space" in get_refusal(cluster, "drain", first_disk)


def test_an_added_disk_attracts_replicas(start_cluster, tmp_path):
    cluster = start_cluster(nodes=6, hosts=0, chunk_shards=14)
    cluster.wait_until_healthy()
    for index in range(6):
        node = f"node-{index}"
        cluster.run_admin("disk", "add", node, mount_disk(tmp_path / node, 256))
        cluster.run_admin("disk", "drain", node, get_first_disk(cluster, node))
    cluster.wait_until_healthy()
    usable_bytes = cluster.get_status()["usable_bytes"]
    run_disk_command(cluster, "add", mount_disk(tmp_path / "second", 256))
    wait_until(lambda: cluster.get_status()["usable_bytes"] > usable_bytes * 1.15, timeout=60)


def test_a_copy_of_an_active_disk_is_refused(start_cluster, tmp_path):
    cluster, first_disk = start_sole_node(start_cluster)
    disk, copy = mount_disk(tmp_path / "disk", 256), tmp_path / "copy"
    run_disk_command(cluster, "add", disk)
    run_disk_command(cluster, "drain", first_disk)
    commit_file(cluster, 1, 8)
    run_command("cp", "-a", disk, copy)
    result = cluster.run_admin("disk", "add", "node-0", copy, check=False)
    assert result.returncode == 1 and "is a copy of the disk" in result.stderr
    cluster.down()
    cluster.up()
    assert str(copy) not in list_disks(cluster)
