"""A mount uses no journal beneath the mount point of the journal's disk."""

import os

import pytest

from harness.commands import run_command, wait_until
from harness.files import write_file
from harness.posix import requires_root

pytestmark = requires_root


@pytest.mark.parametrize("has_symlink", [False, True])
def test_a_mount_refuses_to_start_without_the_disk_of_its_journal(start_cluster, has_symlink):
    cluster = start_cluster(nodes=1, journal_size="8MiB")
    cluster.run_cluster_command("stop", "host-0")
    journal = cluster.directory / "host-0/journal"
    journal.unlink()
    mount_point = journal.parent
    if has_symlink:
        (mount_point := cluster.directory / "cache").mkdir()
        journal.symlink_to(mount_point / "journal")
    (disk := cluster.directory / "disk").mkdir()
    run_command("mount", "--bind", disk, mount_point)
    cluster.start("host-0")
    write_file(cluster.get_mount(0) / "file", b"old")
    with open(cluster.get_mount(0) / "file", "r+b", buffering=0) as file:
        cluster.drain(0)
        cluster.kill("node-0")
        file.write(b"confirmed")
        os.fsync(file.fileno())
    cluster.kill("host-0")
    cluster.start("node-0")
    (second_mount := cluster.directory / "second").mkdir()
    flags = ["--journal", f"{second_mount}.journal", "--journal-size=8MiB"]
    with cluster.run_mount_process("host-0", second_mount, *flags):
        wait_until(second_mount.is_mount)
    run_command("umount", "--lazy", mount_point)
    old_names = os.listdir(mount_point)
    with pytest.raises(AssertionError, match="the disk of journal .* is not mounted"):
        cluster.start("host-0")
    assert os.listdir(mount_point) == old_names
    run_command("mount", "--bind", disk, mount_point)
    cluster.start("host-0")
    cluster.drain(0)
    assert (cluster.get_mount(1) / "file").read_bytes() == b"confirmed"

    cluster.run_cluster_command("stop", "host-0")
    run_command("umount", "--lazy", mount_point)
    (record,) = cluster.get_config_path("host-0").parent.glob("*.journal-disk-*")
    record.unlink()
    cluster.start("host-0")
