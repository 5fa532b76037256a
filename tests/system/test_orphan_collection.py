"""GC reaps a removed inode that no process uses, whatever entries a kernel has cached."""

import os
import shutil

import pytest

from harness.commands import run_command
from harness.known_issues import expect_known_issue
from harness.posix import KERNEL_VERSION, open_descriptor, requires_root


def count_orphans(cluster):
    for host_index in range(2):
        cluster.drain(host_index)
    cluster.collect_garbage()
    return cluster.get_status()["orphan_count"]


def cache_absent_name(directory_descriptor):
    assert not os.access("absent", os.F_OK, dir_fd=directory_descriptor)


@pytest.mark.parametrize("subpath", ["child", "child/grandchild"])
@pytest.mark.parametrize("is_removed", [False, True])
def test_entry_of_a_moved_subdirectory_keeps_no_parent(cluster, mounts, subpath, is_removed):
    local, remote = mounts
    (remote / "parent" / subpath).mkdir(parents=True)
    with open_descriptor(local / "parent" / subpath, os.O_RDONLY) as descriptor:
        (remote / "parent/child").rename(remote / "moved")
        (local / "parent").rmdir()
        if is_removed:
            shutil.rmtree(remote / "moved")
        cache_absent_name(descriptor)
    assert count_orphans(cluster) == 0


def test_subdirectory_that_is_open_during_a_collection_keeps_no_parent_later(cluster, mounts):
    local, remote = mounts
    (remote / "parent/child").mkdir(parents=True)
    with open_descriptor(local / "parent/child", os.O_RDONLY) as descriptor:
        (remote / "parent/child").rmdir()
        (local / "parent").rmdir()
        cluster.collect_garbage()
        cache_absent_name(descriptor)
    assert count_orphans(cluster) == 0


def test_open_directories_survive_their_removal(cluster, mounts):
    (mounts[0] / "parent/child").mkdir(parents=True)
    with open_descriptor(mounts[0] / "parent/child", os.O_RDONLY) as descriptor:
        shutil.rmtree(mounts[0] / "parent")
        for _ in range(2):
            assert count_orphans(cluster) == 2
            assert os.fstat(descriptor).st_nlink == 0
    assert count_orphans(cluster) == 0


@requires_root
def test_collection_keeps_a_submount_of_a_moved_directory(cluster, mounts):
    local, remote = mounts
    (remote / "parent/child/volume").mkdir(parents=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", local / "parent/child/volume")
    (remote / "parent/child/volume").rename(remote / "volume")
    (remote / "parent/child").rmdir()
    (local / "parent").rmdir()
    assert count_orphans(cluster) == 0
    run_command("umount", local / "volume")


def test_fifo_that_another_host_removes_lasts_as_long_as_its_descriptor(cluster, mounts):
    local, remote = mounts
    for name in ["open", "closed"]:
        os.mkfifo(local / name)
    with open_descriptor(local / "open", os.O_RDWR) as descriptor:
        for name in ["open", "closed"]:
            (remote / name).unlink()
        with expect_known_issue(
            "an open FIFO looks like a cached name", applies=KERNEL_VERSION < (6, 18), is_race=True
        ):
            assert count_orphans(cluster) == 1
        assert os.fstat(descriptor).st_nlink == 0
    assert count_orphans(cluster) == 0
