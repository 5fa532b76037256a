"""Open bugs of host recovery (docs/reference/known-issues.md)."""

import os
import time

import pytest

from harness.commands import run_hivefs
from harness.files import MIB, generate_bytes, overwrite_blocks
from harness.known_issues import expect_known_issue
from harness.offline_writes import open_while_partitioned, read_journal_attributes, write_durably


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="8MiB", write_wait="1s")


def read_image(path):
    return path.read_bytes(), read_journal_attributes(path)


def test_a_disk_snapshot_from_the_latest_mount_releases_nothing(cluster, mounts):
    journal = cluster.directory / "host-0/journal"
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        snapshot = read_image(journal)
        write_durably(descriptors["log"], b"synced")
    for content, attributes in (snapshot, read_image(journal)):
        overwrite_blocks(journal, content)
        for attribute in attributes:
            os.setxattr(*attribute)
        cluster.start("host-0")
        run_hivefs("drain", mounts[0], "--timeout", 30, check=False)
        cluster.run_cluster_command("stop", "host-0")
    with expect_known_issue("a snapshot keeps the journal's inode and machine"):
        assert (mounts[1] / "log").read_bytes() == b"synced"


def test_an_eviction_leaves_all_or_nothing_of_an_overwrite(cluster, mounts):
    old_content = generate_bytes(3 * MIB, seed=1)
    content = bytes(2 * MIB) + generate_bytes(MIB)  # The zeros commit without an upload.
    (mounts[0] / "image").write_bytes(old_content)
    with open(mounts[0] / "image", "r+b", buffering=0) as file:
        cluster.drain(0)
        cluster.partition("host-0", rate="10KiB")
        write_durably(file.fileno(), content)
    time.sleep(1)
    cluster.kill("host-0")
    cluster.heal("host-0")
    cluster.run_admin("host", "evict", "host-0", "--force")
    cluster.start("host-0")
    is_whole = (mounts[1] / "image").read_bytes() in (old_content, content)
    with expect_known_issue("the hive can hide only bytes beyond the file's size", is_race=True):
        assert is_whole
