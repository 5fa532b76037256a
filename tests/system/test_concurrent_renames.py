"""A rename that races with another host's rename of the same inode takes effect, or fails."""

import ctypes
import errno
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.known_issues import expect_known_issue

pytestmark = pytest.mark.kernel

HOST_COUNT = 3
MAX_ROUND_COUNT = 150
MAX_DURATION = 5  # Seconds. A slow machine runs fewer rounds.
AT_FDCWD, RENAME_NOREPLACE, RENAME_EXCHANGE = -100, 1, 2
LIBC = ctypes.CDLL(None, use_errno=True)


def call_rename(source, target, flags):
    """Returns the errno, or 0."""
    result = LIBC.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), flags)
    return ctypes.get_errno() if result else 0


def list_rounds():
    deadline = time.monotonic() + MAX_DURATION
    return (index for index in range(MAX_ROUND_COUNT) if time.monotonic() < deadline)


def race_renames(cluster, source, target, flags):
    """Returns the sorted results of one call on each host. Every other race has cached names."""
    barrier = threading.Barrier(HOST_COUNT)
    is_cached = random.random() < 0.5

    def rename_on_host(host_index):
        mount = cluster.get_mount(host_index)
        if is_cached:
            os.stat(mount / source)
        barrier.wait()
        time.sleep(random.uniform(0, 0.003))
        return call_rename(mount / source, mount / target, flags)

    with ThreadPoolExecutor(HOST_COUNT) as executor:
        return sorted(executor.map(rename_on_host, range(HOST_COUNT)))


def create_linked_file(path):
    path.touch()
    os.link(path, f"{path}.link")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(hosts=HOST_COUNT)
    for name in ["queue", "claimed"]:
        (cluster.get_mount(0) / name).mkdir()
    return cluster


@pytest.mark.parametrize("create_job", [os.mknod, create_linked_file, os.mkdir])
def test_one_host_succeeds_in_a_rename(cluster, create_job):
    variants = [("queue/{}.claimed", 0), ("claimed/{}", 0), ("queue/{}.new", RENAME_NOREPLACE)]
    for index in list_rounds():
        target, flags = variants[index % len(variants)]
        create_job(cluster.get_mount(0) / f"queue/{index}")
        cluster.drain(0)
        results = race_renames(cluster, f"queue/{index}", target.format(index), flags)
        assert results == [0, errno.ENOENT, errno.ENOENT], (index, target)


@pytest.mark.parametrize("create_job", [os.mknod, create_linked_file, os.mkdir])
def test_each_exchange_takes_effect(cluster, create_job):
    mount = cluster.get_mount(0)
    for index in list_rounds():
        names = [f"queue/{index}", f"claimed/{index}" if index % 2 else f"queue/{index}.other"]
        for name in names:
            create_job(mount / name)
        cluster.drain(0)
        inodes = [os.stat(mount / name).st_ino for name in names]
        assert race_renames(cluster, *names, RENAME_EXCHANGE) == [0] * HOST_COUNT, names
        assert [os.stat(mount / name).st_ino for name in reversed(names)] == inodes, names


def test_the_loser_of_a_rename_without_replacement_gets_enoent(cluster):
    errors = set()
    for index in list_rounds():
        os.mknod(cluster.get_mount(0) / f"queue/{index}")
        cluster.drain(0)
        results = race_renames(cluster, f"queue/{index}", f"claimed/{index}", RENAME_NOREPLACE)
        assert results.count(0) == 1
        errors.update(results[1:])
    assert errors <= {errno.ENOENT, errno.EEXIST}
    with expect_known_issue("the lookups of two equal names look alike", is_race=True):
        assert errors == {errno.ENOENT}


def test_rename_between_links_of_one_file_keeps_both(mounts):
    create_linked_file(mounts[0] / "file")
    for mount in mounts:
        paths = [mount / "file", mount / "file.link"]
        assert call_rename(*paths, 0) == 0
        assert call_rename(*paths, RENAME_EXCHANGE) == 0
        assert call_rename(*paths, RENAME_NOREPLACE) == errno.EEXIST
        assert [os.stat(path).st_nlink for path in paths] == [2, 2]
