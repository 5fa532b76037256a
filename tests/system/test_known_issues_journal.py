"""Open bugs of host recovery (README.md, "Known issues")."""

import os

import pytest

from harness.commands import run_hivefs
from harness.files import overwrite_blocks
from harness.offline_writes import open_while_partitioned, write_durably


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="8MiB", write_wait="1s")


@pytest.mark.xfail(reason="a snapshot keeps the journal's inode and machine", strict=False)
def test_a_disk_snapshot_from_the_latest_mount_releases_nothing(cluster, mounts):
    journal = cluster.directory / "host-0/journal"
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        snapshot = journal.read_bytes()
        write_durably(descriptors["log"], b"synced")
    for image in (snapshot, journal.read_bytes()):
        overwrite_blocks(journal, image)
        cluster.start("host-0")
        run_hivefs("drain", mounts[0], "--timeout", 30, check=False)
        cluster.run_cluster_command("stop", "host-0")
    assert (mounts[1] / "log").read_bytes() == b"synced"


@pytest.mark.xfail(reason="the hive names only the directory of a file's newest link", strict=False)
def test_a_rename_above_a_reverted_file_fails_after_its_newest_link_is_removed(cluster, mounts):
    (mounts[1] / "job").mkdir()
    (mounts[1] / "job/log").touch()
    os.link(mounts[1] / "job/log", mounts[1] / "link")
    os.unlink(mounts[1] / "link")
    with open_while_partitioned(cluster, ["job/log"]) as descriptors:
        write_durably(descriptors["job/log"], b"synced")
    cluster.run_admin("host", "evict", "host-0")
    cluster.start("host-0")
    with pytest.raises(OSError):
        os.rename(mounts[0] / "job", mounts[0] / "published")
