"""Calls that bypass the page cache see, and keep, the unsynced stores to a shared mapping."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import subprocess
import sys
import time

import pytest

from harness.commands import run_command
from harness.files import MIB, generate_bytes, write_file
from harness.posix import open_descriptor
from harness.threads import repeat_in_threads

pytestmark = pytest.mark.kernel

PAGE_SIZE = 4096
FALLOC_FL_KEEP_SIZE_AND_PUNCH_HOLE = 3
# A child process would close its copy of the test's descriptor, which writes the pages back.
MAPPER_SCRIPT = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
print(flush=True)
for line in sys.stdin:
    mapping[int(line):int(line) + 4] = b"data"
    print(flush=True)
"""


@contextlib.contextmanager
def map_file(path):
    with open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        yield descriptor, mapping


@contextlib.contextmanager
def map_file_in_process(path):
    """Yields a function that stores b"data" at an offset."""
    command = [sys.executable, "-c", MAPPER_SCRIPT, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:

        def store_data(offset):
            os.write(process.stdin.fileno(), b"%d\n" % offset)
            assert process.stdout.readline()

        assert process.stdout.readline()
        yield store_data


def create_sparse_file(path, size):
    path.touch()
    os.truncate(path, size)
    assert path.stat().st_blocks == 0


def count_lost_stores(mapping, offset, duration=1.5):
    deadline = time.monotonic() + duration
    store_count = lost_count = 0
    while time.monotonic() < deadline:
        store_count += 1
        mapping[offset : offset + 8] = value = store_count.to_bytes(8, "little")
        time.sleep(0.0001)
        lost_count += mapping[offset : offset + 8] != value
    return lost_count


def test_seeks_find_mapped_stores_and_the_remaining_holes(mounts):
    path = mounts[0] / "file"
    create_sparse_file(path, 4 * MIB)
    with map_file(path) as (descriptor, mapping):
        os.fstat(descriptor)
        mapping[2 * MIB] = 1
        assert os.fstat(descriptor).st_blocks > 0
        assert os.lseek(descriptor, 0, os.SEEK_DATA) == 2 * MIB
        mapping[2 * MIB + PAGE_SIZE] = 1
        assert os.lseek(descriptor, 2 * MIB, os.SEEK_HOLE) == 2 * MIB + 2 * PAGE_SIZE


@pytest.mark.parametrize(
    "command", ["cp file copy", "tar -cSf archive file && tar -xOf archive > copy"]
)
def test_sparse_copies_have_mapped_stores(mounts, command):
    create_sparse_file(mounts[0] / "file", 4 * MIB)
    with map_file_in_process(mounts[0] / "file") as store_data:
        store_data(MIB)
        run_command("sh", "-c", command, cwd=mounts[0])
    assert (mounts[1] / "copy").read_bytes().find(b"data") == MIB


def test_copies_keep_concurrent_stores_to_their_first_and_last_pages(mounts):
    write_file(mounts[0] / "source", generate_bytes(PAGE_SIZE + 100))
    write_file(mounts[0] / "file", b"." * 4 * PAGE_SIZE)
    with (
        open_descriptor(mounts[0] / "source", os.O_RDONLY) as source,
        map_file(mounts[0] / "file") as (descriptor, mapping),
    ):
        for offset, store_offset in [(100, 0), (0, 2 * PAGE_SIZE - 8)]:

            def copy_source(offset=offset):
                assert os.copy_file_range(source, descriptor, MIB, 0, offset) == PAGE_SIZE + 100

            with repeat_in_threads(copy_source, 1):
                assert count_lost_stores(mapping, store_offset) == 0


def test_unaligned_copies_extend_a_mappable_file(mounts):
    content = generate_bytes(100_001)
    write_file(mounts[0] / "source", content)
    with (
        open_descriptor(mounts[0] / "source", os.O_RDONLY) as source,
        open_descriptor(mounts[0] / "file", os.O_RDWR | os.O_CREAT) as descriptor,
    ):
        for count in range(1, 20):
            assert os.copy_file_range(source, descriptor, MIB, 0) == len(content)
            assert os.pread(descriptor, 2 * MIB, 0) == content * count


@pytest.mark.parametrize("call", ["punch_hole", "copy_file_range"])
def test_a_concurrent_store_does_not_undo_a_change_of_its_page(mounts, call):
    write_file(mounts[0] / "zeros", bytes(PAGE_SIZE))
    write_file(mounts[0] / "file", b"." * 2 * PAGE_SIZE)
    fallocate = ctypes.CDLL(None).fallocate
    fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
    with (
        open_descriptor(mounts[0] / "zeros", os.O_RDONLY) as zeros,
        map_file(mounts[0] / "file") as (descriptor, mapping),
    ):

        def write_and_clear_bytes():
            os.pwrite(descriptor, b"old", 100)
            if call == "punch_hole":
                assert fallocate(descriptor, FALLOC_FL_KEEP_SIZE_AND_PUNCH_HOLE, 100, 3) == 0
            else:
                assert os.copy_file_range(zeros, descriptor, PAGE_SIZE, 0, 0) == PAGE_SIZE
            os.fsync(descriptor)
            assert (mounts[1] / "file").read_bytes()[100:103] == bytes(3)

        with repeat_in_threads(write_and_clear_bytes, 1):
            lost_count = count_lost_stores(mapping, 0)
        assert lost_count == 0 or call == "copy_file_range"


@pytest.mark.parametrize("names_descriptor", [True, False])
def test_truncation_of_a_yielded_file_keeps_stores_under_its_lock(mounts, names_descriptor):
    write_file(mounts[0] / "file", b"." * 2 * PAGE_SIZE)
    with map_file(mounts[0] / "file") as (descriptor, mapping):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        with open_descriptor(mounts[1] / "file", os.O_RDWR) as remote_descriptor:
            os.pwrite(remote_descriptor, b"host 1", 6)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        mapping[:6] = b"host 0"
        os.truncate(descriptor if names_descriptor else mounts[0] / "file", 4 * PAGE_SIZE)
        mapping.flush()
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        assert (mounts[1] / "file").read_bytes()[:12] == b"host 0host 1"


def test_a_writeback_does_not_replace_a_later_modify_time(mounts):
    paths = [mount / "file" for mount in mounts]
    create_sparse_file(paths[0], PAGE_SIZE)
    with map_file(paths[0]) as (descriptor, mapping):
        mapping[:4] = b"data"
        os.utime(descriptor, (10**9, 10**9))
        os.fsync(descriptor)
    assert [path.stat().st_mtime for path in paths] == [10**9] * 2
    assert paths[1].read_bytes()[:4] == b"data"


@pytest.mark.parametrize("flags", [0, os.O_DIRECT])
def test_a_direct_descriptor_reads_mapped_stores(mounts, flags):
    write_file(mounts[0] / "file", b"." * PAGE_SIZE)
    with contextlib.ExitStack() as stack:
        # An open beside another host's writer gives a direct descriptor.
        with open_descriptor(mounts[1] / "file", os.O_RDWR):
            direct = stack.enter_context(open_descriptor(mounts[0] / "file", os.O_RDWR | flags))
        os.pwrite(direct, b"old", 0)
        _, mapping = stack.enter_context(map_file(mounts[0] / "file"))
        mapping[:3] = b"new"
        assert os.pread(direct, 3, 0) == b"new"


def test_drain_commits_earlier_stores(start_cluster):
    cluster = start_cluster(nodes=1, hosts=2)
    write_file(cluster.get_mount(0) / "file", bytes(PAGE_SIZE))
    with map_file_in_process(cluster.get_mount(0) / "file") as store_data:
        store_data(0)
        cluster.drain(0)
        cluster.kill("host-0")
    cluster.start("host-0")
    assert (cluster.get_mount(1) / "file").read_bytes()[:4] == b"data"
