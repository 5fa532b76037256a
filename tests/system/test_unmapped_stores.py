"""Stores to a mapping that precede an unmount, an unlock, a new name or another host's read.

Before Linux 6.16, munmap does not wait for its writebacks. A small journal and a slow link keep
them unanswered.
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import signal

import pytest

from harness.commands import wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.mappings import LIBC, map_descriptor, store_and_unmap
from harness.posix import open_descriptor

pytestmark = pytest.mark.kernel

CONTENT = generate_bytes(6 * MIB)
MS_ASYNC = 1


@pytest.fixture
def slow_cluster(start_cluster):
    cluster = start_cluster(nodes=1, journal_size="2MiB", fault_injection=True)
    cluster.partition("host-0", rate="2MiB")
    return cluster


@contextlib.contextmanager
def create_descriptor(path):
    """Yields a descriptor whose mount may have ended by the time of its close."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    try:
        yield descriptor
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def map_new_file(path, size):
    with create_descriptor(path) as descriptor:
        return map_descriptor(descriptor, size)


def assert_last_pages_are_stored(path):
    """Reads the end first, because the writebacks continue during a long read."""
    size = 64 * mmap.PAGESIZE
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        is_stored = os.pread(descriptor, size, len(CONTENT) - size) == CONTENT[-size:]
    assert is_stored


@contextlib.contextmanager
def remount_host(cluster, stop_timeout="200s"):
    """Yields a new mount process of host-0."""
    mount = cluster.get_mount(0)
    cluster.run_cluster_command("stop", "host-0")
    with cluster.run_mount_process("host-0", mount, "--stop-timeout", stop_timeout) as process:
        wait_until(lambda: os.path.ismount(mount), 120)
        yield process


@pytest.mark.parametrize("method", ["umount", "SIGTERM"])
def test_stop_commits_unmapped_stores(slow_cluster, method):
    mount = slow_cluster.get_mount(0)
    with remount_host(slow_cluster) as process:
        store_and_unmap(map_new_file(mount / "file", len(CONTENT)), CONTENT)
        if method == "umount":
            wait_until(lambda: LIBC.umount(bytes(mount)) == 0, interval=0.01)
        else:
            process.terminate()
        assert process.wait(200) == 0
    assert_last_pages_are_stored(slow_cluster.get_mount(1) / "file")


def test_sigterm_commits_the_dirty_pages_of_a_live_mapping(start_cluster):
    cluster = start_cluster(nodes=1)
    with remount_host(cluster) as process:
        address = map_new_file(cluster.get_mount(0) / "file", 6)
        try:
            ctypes.memmove(address, b"stored", 6)
            process.terminate()
            assert process.wait(200) == 0
        finally:
            LIBC.munmap(ctypes.c_void_p(address), 6)
    assert (cluster.get_mount(1) / "file").read_bytes() == b"stored"


def test_stop_reports_stores_that_the_journal_cannot_take(start_cluster, capfd):
    cluster = start_cluster(nodes=1, hosts=1, journal_size="2MiB")
    mount = cluster.get_mount(0)
    with remount_host(cluster, stop_timeout="4s") as process:
        address = map_new_file(mount / "file", len(CONTENT))
        try:
            ctypes.memmove(address, CONTENT, len(CONTENT))
            cluster.pause("node-0")
            process.terminate()
            assert process.wait(60) == 1
        finally:
            process.kill()
            LIBC.munmap(ctypes.c_void_p(address), len(CONTENT))
            cluster.resume("node-0")
    assert "stores to mappings may be lost" in capfd.readouterr().err


@pytest.mark.parametrize("change", ["unlock", "rename", "link", "directory rename"])
def test_published_stores_survive_a_crash(slow_cluster, change):
    mount = slow_cluster.get_mount(0)
    (mount / "old").mkdir()
    name = {"unlock": "old/file", "directory rename": "new/file"}.get(change, "new")
    process_id = slow_cluster.list_targets()["host-0"]["pid"]
    with create_descriptor(mount / "lock") as lock, create_descriptor(mount / "old/file") as file:
        fcntl.flock(lock, fcntl.LOCK_EX)
        store_and_unmap(map_descriptor(file, len(CONTENT)), CONTENT)
        if change == "unlock":
            fcntl.flock(lock, fcntl.LOCK_UN)
        elif change == "link":
            os.link(mount / "old/file", mount / "new")
        else:
            os.rename(mount / ("old/file" if change == "rename" else "old"), mount / "new")
        os.kill(process_id, signal.SIGKILL)
    slow_cluster.kill("host-0")
    slow_cluster.start("host-0")
    slow_cluster.drain(0)
    assert_last_pages_are_stored(slow_cluster.get_mount(1) / name)


def test_another_host_reads_unmapped_stores(slow_cluster):
    with create_descriptor(slow_cluster.get_mount(0) / "file") as descriptor:
        store_and_unmap(map_descriptor(descriptor, len(CONTENT)), CONTENT)
        assert_last_pages_are_stored(slow_cluster.get_mount(1) / "file")


def test_next_lock_holder_reads_stores_after_an_asynchronous_msync(start_cluster):
    cluster = start_cluster(nodes=1)
    paths = [cluster.get_mount(index) / "file" for index in range(2)]
    write_file(paths[0], b"old")
    with (
        open_descriptor(paths[0], os.O_RDWR) as writer,
        open_descriptor(paths[1], os.O_RDONLY) as reader,
    ):
        address = map_descriptor(writer, 3)
        try:
            fcntl.flock(writer, fcntl.LOCK_EX)
            ctypes.memmove(address, b"new", 3)
            assert LIBC.msync(ctypes.c_void_p(address), 3, MS_ASYNC) == 0
            fcntl.flock(writer, fcntl.LOCK_UN)
            fcntl.flock(reader, fcntl.LOCK_EX)
            assert os.pread(reader, 3, 0) == b"new"
        finally:
            LIBC.munmap(ctypes.c_void_p(address), 3)
