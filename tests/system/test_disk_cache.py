"""`hivefs mount --cache-directory`."""

import os
import random
import shutil

import pytest

from harness.commands import run_command, run_hivefs, wait_until
from harness.files import KIB, MIB, generate_bytes, write_file
from harness.posix import requires_root
from harness.snapshot_mounts import mount_snapshot

pytestmark = [pytest.mark.kernel, requires_root]

SIZE = 24 * MIB
CONTENT = generate_bytes(SIZE)


@pytest.fixture
def cluster(start_cluster):
    """Has CONTENT as `image`, also in the snapshot `tools`."""
    cluster = start_cluster(nodes=1, replicas=1)
    write_file(cluster.get_mount(0) / "image", CONTENT)
    cluster.run_admin("snapshot", "create", "tools")
    return cluster


def count_downloaded_bytes(cluster, directory, *flags):
    """Verifies the image through a new mount."""
    with mount_snapshot(cluster, "tools", "--cache-directory", directory, *flags) as mount:
        assert (mount.path / "image").read_bytes() == CONTENT
        return mount.unmount()


def test_cache_survives_restarts_and_damage(cluster, tmp_path):
    directory = tmp_path / "new/cache"
    assert count_downloaded_bytes(cluster, directory) == SIZE
    assert count_downloaded_bytes(cluster, directory) == 0
    path = directory / "chunks-v1"
    assert path.stat().st_mode & 0o777 == 0o600
    # A power loss discards or tears any blocks, since none is synced.
    generator = random.Random(1)
    with open(path, "r+b", buffering=0) as file:
        for offset in generator.sample(range(40 * MIB, 64 * MIB, 4 * KIB), 100):
            os.pwrite(file.fileno(), generator.choice([bytes(4 * KIB), b"torn"]), offset)
    assert MIB < count_downloaded_bytes(cluster, directory) < SIZE / 2
    assert count_downloaded_bytes(cluster, directory) == 0
    with mount_snapshot(cluster, "tools", "--cache-directory", directory) as mount:
        with open(mount.path / "image", "rb", buffering=0) as image:
            assert image.read(KIB) == CONTENT[:KIB]
            os.truncate(path, 45 * MIB)
            shutil.rmtree(directory)
            assert image.readall() == CONTENT[KIB:]
        assert mount.unmount() > MIB


def test_ordinary_mount_shares_the_cache_and_sees_changes(cluster, tmp_path):
    cluster.run_cluster_command("stop", "host-1")
    config_path = cluster.get_config_path("host-1")
    keys = f'[mount]\ncache_directory = "{tmp_path}/cache"\ncache_size = "64 MiB"\n'
    config_path.write_text(config_path.read_text().replace("[mount]\n", keys))
    cluster.start("host-1")
    assert (cluster.get_mount(1) / "image").read_bytes() == CONTENT
    path = tmp_path / "cache/chunks-v1"
    wait_until(lambda: CONTENT[-KIB:] in path.read_bytes())
    assert count_downloaded_bytes(cluster, path.parent, "--cache-size=16MiB") < SIZE / 2
    assert path.stat().st_size == 64 * MIB
    changed = CONTENT[:MIB] + b"changed" + CONTENT[MIB:]
    write_file(cluster.get_mount(0) / "image", changed)
    cluster.drain(0)
    assert (cluster.get_mount(1) / "image").read_bytes() == changed


def test_full_or_read_only_disk_fails_no_read(cluster, tmp_path):
    disk = tmp_path / "disk"
    disk.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=12M", "tmpfs", disk)
    assert count_downloaded_bytes(cluster, disk) == SIZE
    assert 6 * MIB < (disk / "chunks-v1").stat().st_blocks * 512
    assert shutil.disk_usage(disk).free > 0
    (disk / "chunks-v1").unlink()
    run_command("dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M", check=False)
    assert count_downloaded_bytes(cluster, disk) == SIZE
    assert "cannot store chunks" in cluster.read_log("snapshot-1")
    run_command("mount", "-o", "remount,ro", disk)
    assert count_downloaded_bytes(cluster, disk) == SIZE
    assert "continuing without --cache-directory" in cluster.read_log("snapshot-2")


def test_invalid_options_name_their_cause(cluster, tmp_path):
    (tmp_path / "file").touch()
    (tmp_path / "target").mkdir()
    command = ["mount", tmp_path / "target", "-f", "--config", cluster.get_config_path("host-0")]
    for options, cause in (
        ("cache-size=1G", "needs --cache-directory"),
        (f"cache-directory={tmp_path},cache-size=100", "expected 16"),
        (f"cache-directory={tmp_path},cache-size=9T", "expected 16"),
        (f"cache-directory={tmp_path}/file", "Not a directory"),
        (f"cache-directory={cluster.get_mount(0)}", "expected a local disk"),
    ):
        result = run_hivefs(*command, "-o", f"snapshot=tools,{options}", check=False)
        assert result.returncode != 0 and cause in result.stderr, result.stderr
