"""A direct read into a shared mapping pins its pages. A drop of those would lose the bytes."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.commands import HIVEFS, wait_until
from harness.files import MIB, generate_bytes, write_file
from harness.known_issues import expect_known_issue
from harness.posix import KERNEL_VERSION, open_descriptor, requires_root
from test_failed_writes import read_status
from test_mapped_stores import PAGE_SIZE, create_sparse_file, map_file, map_file_in_process

pytestmark = [pytest.mark.kernel, requires_root]

CONTENT = b"x" * 512
LOST_READ_PATTERN = r"assert b'\.\.\."  # The page has its old bytes.
LEASE_HOLDER_SCRIPT = """
import fcntl, mmap, os, signal, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
signal.signal(signal.SIGIO, lambda *_: fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK))
fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
mapping = mmap.mmap(descriptor, 0)
mapping[:4] = b"data"
print(flush=True)
sys.stdin.read()
"""


@contextlib.contextmanager
def read_into_mapping(cluster, mapping):
    """The read of CONTENT waits for host 2, which is paused. Checks the file afterwards."""
    source_path = cluster.get_mount(2) / "source"
    write_file(source_path, CONTENT)
    mount_pid = cluster.list_targets()["host-2"]["pid"]
    mapping[:1] = b"."
    with (
        open_descriptor(source_path, os.O_RDONLY | os.O_DIRECT) as source,
        memoryview(mapping)[: len(CONTENT)] as buffer,
        ThreadPoolExecutor(1) as executor,
    ):
        thread_id = executor.submit(threading.get_native_id).result()
        call_path = Path(f"/proc/self/task/{thread_id}/syscall")
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            wait_until(lambda: "(stopped)" in read_status(mount_pid))
            read = executor.submit(os.preadv, source, [buffer], 0)
            wait_until(lambda: call_path.read_text().split()[1:2] == [hex(source)])
            yield
            assert not read.done()
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        assert read.result() == len(CONTENT)
    mapping.flush()
    with open_descriptor(cluster.get_mount(1) / "file", os.O_RDONLY) as remote:
        assert mapping[: len(CONTENT)] == os.read(remote, len(CONTENT)) == CONTENT


@contextlib.contextmanager
def hold_lease(descriptor):
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield
    finally:
        with contextlib.suppress(BlockingIOError):
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        signal.signal(signal.SIGIO, previous_handler)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, hosts=3)


@pytest.mark.parametrize("offset", [1000, PAGE_SIZE - 100], ids=["overwrite", "extension"])
def test_write_of_a_sole_writer_drops_no_page(cluster, offset):
    path = cluster.get_mount(0) / "file"
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as writer:
        os.write(writer, b"." * (PAGE_SIZE - 100))
        os.fsync(writer)  # A write that waits would drop its pages.
        with (
            expect_known_issue(
                "a sole writer is direct up to Linux 6.11",
                match=LOST_READ_PATTERN,
                applies=KERNEL_VERSION < (6, 12),
            ),
            map_file(path) as (_, mapping),
            read_into_mapping(cluster, mapping),
        ):
            assert os.pwrite(writer, b"record", offset) == 6


def test_killed_process_with_a_writable_descriptor_drops_no_page(cluster):
    write_file(cluster.get_mount(0) / "file", b"." * PAGE_SIZE)
    with (
        map_file(cluster.get_mount(0) / "file") as (descriptor, mapping),
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[descriptor]) as process,
        read_into_mapping(cluster, mapping),
    ):
        process.kill()
        process.wait()


@pytest.mark.parametrize("call", ["lseek", "utime"])
def test_call_of_a_lease_holder_drops_no_page(cluster, call):
    write_file(cluster.get_mount(0) / "file", b"." * PAGE_SIZE)
    with (
        map_file(cluster.get_mount(0) / "file") as (descriptor, mapping),
        read_into_mapping(cluster, mapping),
        hold_lease(descriptor),
    ):
        if call == "lseek":
            assert os.lseek(descriptor, 0, os.SEEK_HOLE) == PAGE_SIZE
        else:
            os.utime(descriptor, (1, 1))
        assert fcntl.fcntl(descriptor, fcntl.F_GETLEASE) == fcntl.F_WRLCK


def test_seek_behind_a_slow_writeback_drops_no_page(start_cluster):
    cluster = start_cluster(nodes=1, hosts=3, fault_injection=True, journal_size="2MiB")
    create_sparse_file(cluster.get_mount(0) / "file", 16 * MIB)
    cluster.partition("host-0", rate="3MB")
    with (
        map_file(cluster.get_mount(0) / "file") as (descriptor, mapping),
        read_into_mapping(cluster, mapping),
    ):
        mapping[PAGE_SIZE : 15 * MIB] = generate_bytes(15 * MIB - PAGE_SIZE)
        assert os.lseek(descriptor, 0, os.SEEK_HOLE) == 15 * MIB


def test_unlock_of_a_yielded_file_drops_no_page(cluster):
    write_file(cluster.get_mount(0) / "file", b"." * PAGE_SIZE)
    with map_file(cluster.get_mount(0) / "file") as (descriptor, mapping):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        with open_descriptor(cluster.get_mount(1) / "file", os.O_WRONLY) as remote:
            os.write(remote, b"remote")
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with read_into_mapping(cluster, mapping):
            fcntl.flock(descriptor, fcntl.LOCK_UN)


def test_growth_by_truncation_drops_no_page(cluster):
    write_file(cluster.get_mount(0) / "file", b"." * PAGE_SIZE)
    with (
        map_file(cluster.get_mount(0) / "file") as (descriptor, mapping),
        read_into_mapping(cluster, mapping),
    ):
        for size in (2 * PAGE_SIZE, 3 * PAGE_SIZE + 1):
            os.ftruncate(descriptor, size)
            assert os.pread(descriptor, MIB, PAGE_SIZE) == bytes(size - PAGE_SIZE)


def test_drain_drops_no_page(cluster):
    write_file(cluster.get_mount(0) / "file", b"." * PAGE_SIZE)
    # A later process would wait for host 2, to close its copy of the read's descriptor.
    command = ["sh", "-c", 'read line && exec "$0" drain "$1"', HIVEFS, cluster.get_mount(0)]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE) as drain,
        map_file(cluster.get_mount(0) / "file") as (_, mapping),
        read_into_mapping(cluster, mapping),
    ):
        drain.communicate(b"\n", timeout=60)
        assert drain.returncode == 0


def test_drain_commits_the_stores_of_a_lease_holder(cluster):
    write_file(cluster.get_mount(0) / "file", b"." * PAGE_SIZE)
    command = [sys.executable, "-c", LEASE_HOLDER_SCRIPT, cluster.get_mount(0) / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        cluster.drain(0)
        cluster.kill("host-0")
    cluster.start("host-0")
    assert (cluster.get_mount(1) / "file").read_bytes()[:4] == b"data"


def test_drain_accepts_open_files_without_a_name_or_permissions(cluster):
    path = cluster.get_mount(0) / "file"
    write_file(path, b"." * PAGE_SIZE)
    with map_file_in_process(path) as store_data:
        for change_file in (lambda: path.chmod(0), path.unlink, lambda: None):
            change_file()
            store_data(0)
            cluster.drain(0)


def test_a_lease_holder_finds_no_hole(mounts):
    """The mount cannot write the pages back under a lease, so each of them may have data."""
    with open_descriptor(mounts[0] / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        for offset in (0, 100 * PAGE_SIZE):
            os.pwrite(descriptor, b"." * PAGE_SIZE, offset)
        os.pread(descriptor, 1, 0)
        with hold_lease(descriptor):
            assert os.lseek(descriptor, 0, os.SEEK_HOLE) == 101 * PAGE_SIZE
        assert os.lseek(descriptor, 0, os.SEEK_HOLE) == PAGE_SIZE
