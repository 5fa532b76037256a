"""Open bugs of host recovery (README.md, "Known issues")."""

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
