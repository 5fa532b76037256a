"""The file that a mount uses as its journal."""

import errno
import os
import shutil

import pytest

from harness.commands import run_command, run_hivefs
from harness.files import MIB, overwrite_blocks, write_file
from harness.offline_writes import open_while_partitioned, write_durably


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="8MiB", write_wait="1s")


@pytest.fixture
def journal(cluster):
    return cluster.directory / "host-0/journal"


def test_a_new_journal_is_created_at_the_target_of_a_symlink(cluster, journal):
    target = cluster.directory / "cache-disk/journal"
    cluster.run_cluster_command("stop", "host-0")
    journal.unlink()
    journal.symlink_to(target)
    with pytest.raises(AssertionError, match="No such file"):
        cluster.start("host-0")
    target.parent.mkdir()
    cluster.start("host-0")
    assert journal.is_symlink()
    assert target.stat().st_size == 8 * MIB + MIB // 4  # With the mirror.


@pytest.fixture
def birth_times(journal):
    if run_command("stat", "--format=%W", journal).stdout.strip() == "0":
        pytest.skip("the filesystem has no birth times")


def assert_locked(path):
    with pytest.raises(OSError) as error:
        write_file(path, b"replacement")
    assert error.value.errno == errno.EBUSY


def test_a_copy_from_the_latest_mount_releases_nothing(cluster, mounts, journal, birth_times):
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        copy = shutil.copy(journal, journal.with_name("copy"))
        write_durably(descriptors["log"], b"synced")
    original = journal.rename(journal.with_name("original"))
    copy.rename(journal)
    cluster.start("host-0")
    assert "another journal" in run_hivefs("drain", mounts[0], check=False).stderr
    assert_locked(mounts[1] / "log")

    cluster.run_cluster_command("stop", "host-0")
    original.rename(journal)
    cluster.start("host-0")
    cluster.drain(0)
    assert (mounts[1] / "log").read_bytes() == b"synced"
    write_file(mounts[1] / "log", b"released")


def test_a_copy_onto_the_journal_releases_nothing(cluster, mounts, journal):
    filesystem = run_command("stat", "--file-system", "--format=%T", journal).stdout.strip()
    if filesystem not in ("ext2/ext3", "xfs", "btrfs"):
        pytest.skip("the filesystem may not report blocks past the end of a file")
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        copy = shutil.copy(journal, journal.with_name("copy"))
        write_durably(descriptors["log"], b"synced")
    run_command("cp", "--archive", copy, journal)
    cluster.start("host-0")
    assert "another journal" in run_hivefs("drain", mounts[0], check=False).stderr
    assert_locked(mounts[1] / "log")


def test_a_copy_that_is_restored_in_place_releases_nothing(cluster, mounts, journal):
    try:
        os.setxattr(journal.parent, "user.probe", b"")
    except OSError:
        pytest.skip("the filesystem has no extended attributes")
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        copy = journal.read_bytes()
        attributes = {name: os.getxattr(journal, name) for name in os.listxattr(journal)}
        write_durably(descriptors["log"], b"synced")
    for content in (copy, journal.read_bytes()):
        overwrite_blocks(journal, content)
        while attributes:  # As by `rsync --inplace -X`.
            os.setxattr(journal, *attributes.popitem())
        cluster.start("host-0")
        assert "another journal" in run_hivefs("drain", mounts[0], check=False).stderr
        assert_locked(mounts[1] / "log")
        cluster.run_cluster_command("stop", "host-0")
    assert (mounts[1] / "log").read_bytes() == b"synced"


def test_a_copy_of_a_dead_hosts_journal_commits_its_writes(cluster, mounts, journal, birth_times):
    with open_while_partitioned(cluster, ["log"]) as descriptors:
        write_durably(descriptors["log"], b"synced")
    shutil.copy(journal, journal.with_name("copy")).rename(journal)
    cluster.start("host-0")
    assert "another journal" in run_hivefs("drain", mounts[0], check=False).stderr
    run_hivefs("drain", mounts[0], "--acknowledge-loss")
    assert (mounts[1] / "log").read_bytes() == b"synced"
    hosts = cluster.query_admin("host", "list")["hosts"]
    (old_id,) = (host["journal"] for host in hosts if host["state"] == "offline")
    cluster.run_admin("host", "forget", "host-0", "--journal", old_id, "--accept-data-loss")
    assert (mounts[1] / "log").read_bytes() == b"synced"
    write_file(mounts[1] / "log", b"released")
    assert cluster.get_status()["warnings"] == []
