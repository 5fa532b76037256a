"""One sync confirms a write, and the mirror protects it (docs/development/formats/journal.md)."""

import os
import signal
import struct

import pytest

from harness.commands import HIVEFS, run_command
from harness.files import KIB, MIB
from harness.offline_writes import open_while_partitioned, write_durably
from harness.releases import PREVIOUS_HIVEFS, start_previous_cluster


@pytest.mark.parametrize("find_copy", [bytes.index, bytes.rindex], ids=["ring", "mirror"])
def test_damage_to_the_last_sync_is_repaired_or_reported(start_cluster, find_copy):
    cluster = start_cluster(nodes=1, fault_injection=True, journal_size="4MiB")
    mount_pid = cluster.list_targets()["host-0"]["pid"]
    journal = cluster.directory / "host-0/journal"
    content = b"the last confirmed bytes"
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], content)
        os.kill(mount_pid, signal.SIGKILL)  # A superblock would follow the entry within 100 ms.
    image = journal.read_bytes()
    assert image.count(content) == 2
    with open(journal, "r+b") as file:
        file.seek(find_copy(image, content))
        file.write(b"T")
    cluster.start("host-0")
    if "are damaged" in cluster.read_log("host-0"):
        # On a busy machine the superblock can precede the signal.
        synced_position = max(struct.unpack_from("<Q", image, at + 96)[0] for at in (0, 8192))
        assert find_copy(image, content) - 16384 < synced_position
    else:
        cluster.drain(0)
        assert (cluster.get_mount(1) / "file").read_bytes() == content


def test_the_previous_release_refuses_a_journal_until_a_clean_unmount(start_cluster):
    cluster = start_previous_cluster(start_cluster, fault_injection=True)
    cluster.restart_with(HIVEFS, "host-0")
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], b"content")
    cluster.programs["host-0"] = PREVIOUS_HIVEFS
    with pytest.raises(AssertionError, match="format version 2 is not supported"):
        cluster.start("host-0")
    cluster.programs["host-0"] = HIVEFS
    cluster.start("host-0")
    cluster.restart_with(PREVIOUS_HIVEFS, "host-0")
    assert (cluster.get_mount(0) / "file").read_bytes() == b"content"


def test_a_journal_that_fills_most_of_an_xfs_disk_gets_its_mirror(start_cluster, tmp_path):
    image, disk = tmp_path / "image", tmp_path / "disk"
    disk.mkdir()
    run_command("truncate", "--size=320M", image)
    run_command("mkfs.xfs", "-q", image)
    if run_command("mount", "-o", "loop", image, disk, check=False).returncode != 0:
        pytest.skip("the kernel cannot mount XFS on a loop device")
    try:
        cluster = start_cluster(nodes=1, hosts=1, journal_size="160MiB")
        cluster.run_cluster_command("stop", "host-0")
        journal = cluster.directory / "host-0/journal"
        journal.unlink()
        journal.symlink_to(disk / "journal")
        cluster.start("host-0")
        assert journal.stat().st_size == 160 * MIB + 256 * KIB
    finally:
        run_command("umount", "--lazy", disk)
