"""A journal works on any filesystem that persists it, and is refused on one in memory."""

import contextlib
import shutil

import pytest

from harness.commands import run_command, run_hivefs
from harness.offline_writes import open_while_partitioned, write_durably
from harness.posix import requires_root

pytestmark = requires_root


@contextlib.contextmanager
def mount_filesystem(directory, *arguments):
    directory.mkdir(exist_ok=True)
    if run_command("mount", *arguments, directory, check=False).returncode != 0:
        pytest.skip(f"the kernel cannot mount {arguments}")
    try:
        yield directory
    finally:
        run_command("umount", "--lazy", directory)


def mount_and_drain(cluster, journal_path, *flags, config_path=None):
    """Returns the result of a mount of the stopped host 0 with this journal."""
    mount = cluster.get_mount(0)
    flags += ("--config", config_path or cluster.get_config_path("host-0"))
    flags += ("--journal", journal_path, "--journal-size=8MiB")
    result = run_hivefs("mount", mount, *flags, check=False)
    if result.returncode == 0:
        run_hivefs("drain", mount, "--timeout=60")
        run_command("umount", mount)
    return result


@pytest.fixture
def stopped_cluster(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", "host-0")
    return cluster


def test_a_journal_needs_no_fallocate(stopped_cluster, tmp_path):
    run_command("/sbin/mke2fs", "-q", "-t", "ext3", "-b", "4096", tmp_path / "image", "64M")
    with mount_filesystem(tmp_path / "disk", "-o", "loop", tmp_path / "image") as disk:
        result = mount_and_drain(stopped_cluster, disk / "journal")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("filesystem_type", ["tmpfs", "ramfs"])
def test_a_journal_in_memory_is_refused(stopped_cluster, tmp_path, filesystem_type):
    with mount_filesystem(tmp_path / "disk", "-t", filesystem_type, "disk") as disk:
        (link := stopped_cluster.directory / "link").symlink_to(disk)
        for path in (disk / "journal", disk / "new/journal", link / "journal"):
            result = mount_and_drain(stopped_cluster, path)
            assert result.returncode == 1 and "is on a filesystem in memory" in result.stderr
        assert list(disk.iterdir()) == []


def test_a_journal_in_memory_is_accepted_beside_its_configuration(stopped_cluster, tmp_path):
    with mount_filesystem(tmp_path / "disk", "-t", "tmpfs", "disk") as disk:
        config_path = stopped_cluster.get_config_path("host-0")
        config_path = shutil.copytree(config_path.parent, disk / "config") / config_path.name
        result = mount_and_drain(stopped_cluster, disk / "journal", config_path=config_path)
    assert result.returncode == 0, result.stderr


def test_a_read_only_mount_replays_a_journal_in_memory(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, journal_size="8MiB", fault_injection=True)
    cluster.run_cluster_command("stop", "host-0")
    with mount_filesystem(cluster.directory / "host-0", "-t", "tmpfs", "disk") as state_directory:
        cluster.start("host-0")
        with open_while_partitioned(cluster, ["file"]) as descriptors:
            write_durably(descriptors["file"], b"confirmed")
        with mount_filesystem(tmp_path / "disk", "--bind", state_directory) as disk:
            assert "--read-only" in mount_and_drain(cluster, disk / "journal").stderr
            assert mount_and_drain(cluster, disk / "journal", "--read-only").returncode == 0
    assert (cluster.get_mount(1) / "file").read_bytes() == b"confirmed"
