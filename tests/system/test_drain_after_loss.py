"""`drain` does not succeed for changes that will never commit."""

import contextlib
import ctypes
import os
import shutil

import pytest

from harness.commands import run_hivefs, wait_until
from harness.files import MIB, generate_bytes, overwrite_blocks
from harness.offline_writes import open_while_partitioned, write_durably

OTHER_USER = 12345


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="8MiB")


def assert_loss_is_reported(cluster):
    for _ in range(2):
        result = run_hivefs("drain", cluster.get_mount(0), "--timeout", 60, check=False)
        assert result.returncode == 1 and "could not be committed" in result.stderr
    assert "host_exported" in {warning["code"] for warning in cluster.get_status()["warnings"]}


def acknowledge_loss_as_other_user(mount):
    """Sends the request of `drain --acknowledge-loss`, whose program that user may not reach."""
    descriptor = os.open(mount, os.O_RDONLY)
    if (child := os.fork()) == 0:
        try:
            os.setuid(OTHER_USER)
            reply = ctypes.create_string_buffer(1 << 15)
            name = b"system.hivefs.acknowledge-loss"
            ctypes.CDLL(None).fgetxattr(descriptor, name, reply, ctypes.c_size_t(len(reply)))
            os._exit(0 if b"only root" in reply.raw else 1)
        finally:
            os._exit(1)
    os.close(descriptor)
    assert os.waitpid(child, 0)[1] == 0


def test_each_drain_fails_until_the_loss_is_acknowledged(cluster, mounts):
    with open(mounts[0] / "frame", "wb") as file:
        cluster.partition("host-0")
        write_durably(file.fileno(), b"synced")
    cluster.run_admin("host", "evict", "host-0", "--force")
    assert "timed out" in run_hivefs("drain", mounts[0], "--timeout", 0.1, check=False).stderr
    cluster.heal("host-0")
    wait_until(lambda: "exported 1 files" in cluster.read_log("host-0"))
    assert_loss_is_reported(cluster)

    cluster.run_cluster_command("stop", "host-0")
    assert "all changes are committed" not in cluster.read_log("host-0")
    cluster.start("host-0")
    if os.geteuid() == 0:
        acknowledge_loss_as_other_user(mounts[0])
    assert_loss_is_reported(cluster)

    run_hivefs("drain", mounts[0], "--acknowledge-loss")
    cluster.cut_power("host-0")
    cluster.start("host-0")
    cluster.drain(0)


@pytest.mark.parametrize("fault", ["eviction", "damage", "outdated", "blank"])
def test_a_loss_before_the_mount_fails_the_drain(cluster, fault):
    journal = cluster.directory / "host-0/journal"
    cluster.run_cluster_command("stop", "host-0")
    old_image = journal.read_bytes()
    cluster.start("host-0")
    with open_while_partitioned(cluster, ["frame"]) as descriptors:
        write_durably(descriptors["frame"], b"synced bytes")
    if fault == "eviction":
        cluster.run_admin("host", "evict", "host-0")
    elif fault == "outdated":
        overwrite_blocks(journal, old_image)
    elif fault == "blank":
        journal.write_bytes(b"")
    else:
        overwrite_blocks(journal, journal.read_bytes().replace(b"synced bytes", b"damage bytes"))
    cluster.start("host-0")
    assert_loss_is_reported(cluster)


@pytest.mark.parametrize("replacement", ["outdated", "blank"])
def test_replacing_a_drained_journal_is_no_loss(cluster, mounts, replacement):
    journal = cluster.directory / "host-0/journal"
    old_image = journal.read_bytes() if replacement == "outdated" else b""
    (mounts[0] / "frame").write_bytes(b"committed")
    cluster.run_cluster_command("stop", "host-0")
    journal.write_bytes(old_image)
    cluster.start("host-0")
    cluster.drain(0)


@pytest.mark.parametrize("is_replayed", [False, True])
def test_a_drain_fails_once_an_earlier_mount_has_ended_with_a_backlog(
    cluster, mounts, tmp_path, is_replayed
):
    with open(mounts[0] / "log", "wb", buffering=0) as file:
        cluster.partition("host-0", rate="10KiB")
        write_durably(file.fileno(), generate_bytes(MIB))
    config = cluster.get_config_path("host-0")
    (cluster.directory / "faults/second").mkdir()
    config.write_text(config.read_text().replace("faults/host-0", "faults/second"))
    mount = cluster.directory / "second-mount"
    mount.mkdir()
    with cluster.run_mount_process("host-0", mount, "--journal", tmp_path / "journal"):
        wait_until(mount.is_mount)
        run_hivefs("drain", mount, "--timeout", 10, check=False)
        cluster.kill("host-0")
        assert run_hivefs("drain", mount, "--timeout", 10, check=False).returncode != 0
    (mount := cluster.directory / "third-mount").mkdir()
    with cluster.run_mount_process("host-0", mount, "--journal", tmp_path / "journal"):
        wait_until(mount.is_mount)
        assert run_hivefs("drain", mount, "--timeout", 10, check=False).returncode != 0
        if is_replayed:
            config.write_text(config.read_text().replace("faults/second", "faults/host-0"))
            cluster.heal("host-0")
            cluster.start("host-0")
            cluster.drain(0)
        else:
            run_hivefs("drain", mount, "--timeout", 60, "--acknowledge-loss")
        run_hivefs("drain", mount, "--timeout", 60)


def assert_later_journal_is_reported(cluster, name):
    """Host 0 syncs the file `name` to a new journal, crashes, and returns to its first journal."""
    disk = cluster.directory / "host-0"
    cluster.run_cluster_command("stop", "host-0")
    first_disk = disk.rename(f"{disk}.first")
    cluster.start("host-0")
    run_hivefs("drain", cluster.get_mount(0), "--timeout", 60, "--acknowledge-loss")
    with open_while_partitioned(cluster, [name]) as descriptors:
        write_durably(descriptors[name], b"synced")
    disk.rename(f"{disk}.{name}")
    first_disk.rename(disk)
    cluster.start("host-0")
    result = run_hivefs("drain", cluster.get_mount(0), "--timeout", 60, check=False)
    assert "another journal" in result.stderr


def test_a_drain_fails_while_a_later_journal_has_a_backlog(cluster):
    assert_later_journal_is_reported(cluster, "frame")


def test_an_acknowledgement_covers_no_later_journal(cluster, mounts):
    with open_while_partitioned(cluster, ["exported"]) as descriptors:
        write_durably(descriptors["exported"], b"synced")
    cluster.run_admin("host", "evict", "host-0")
    cluster.start("host-0")
    run_hivefs("drain", mounts[0], "--timeout", 60, "--acknowledge-loss")
    assert_later_journal_is_reported(cluster, "second")
    run_hivefs("drain", mounts[0], "--timeout", 60, "--acknowledge-loss")
    cluster.cut_power("host-0")
    cluster.start("host-0")
    cluster.drain(0)
    assert_later_journal_is_reported(cluster, "third")


def test_an_acknowledgement_covers_more_lost_journals_than_the_superblock_lists(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, journal_size="8MiB")
    paths = [cluster.get_mount(0) / str(index) for index in range(33)]
    for path in paths:
        path.touch()
    cluster.drain(0)
    cluster.run_cluster_command("stop", "host-0")
    cluster.start("host-0")
    for path in paths:
        descriptor = os.open(path, os.O_RDWR)
        try:
            write_durably(descriptor, b"synced")
            cluster.kill("host-0")
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        shutil.rmtree(cluster.directory / "host-0")
        cluster.start("host-0")
    assert run_hivefs("drain", cluster.get_mount(0), "--timeout", 30, check=False).returncode == 1
    run_hivefs("drain", cluster.get_mount(0), "--timeout", 30, "--acknowledge-loss")
    cluster.drain(0)
