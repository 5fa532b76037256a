"""The writer of a discarded store to a mapping gets an error, and no other process does."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os

import pytest

from harness.posix import expect_errno, open_descriptor

pytestmark = pytest.mark.kernel


@pytest.fixture
def paths(start_cluster):
    cluster = start_cluster(write_wait="1s")
    (cluster.get_mount(0) / "file").write_bytes(b"old")
    return [cluster.get_mount(index) / "file" for index in range(2)]


@contextlib.contextmanager
def map_yielded_file(paths):
    """Yields a descriptor, which the caller closes, and its mapping, while host 1 owns the file."""
    libc = ctypes.CDLL(None)  # The module mmap would keep a duplicate of the descriptor.
    libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
    descriptor = os.open(paths[0], os.O_RDWR)
    mapping = libc.mmap(None, 3, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    with open_descriptor(paths[1], os.O_WRONLY) as remote_descriptor:
        os.write(remote_descriptor, b"new")
        assert paths[0].read_bytes() == b"new"
        try:
            yield descriptor, mapping
        finally:
            libc.munmap(mapping, 3)


def test_close_of_a_reader_leaves_the_error_to_the_writer(paths):
    reader = os.open(paths[0], os.O_RDONLY)
    with map_yielded_file(paths) as (writer, mapping):
        mapping[0] = b"x"
        try:
            os.close(reader)
        finally:
            with expect_errno(errno.EBUSY):
                os.close(writer)
    assert [path.read_bytes() for path in paths] == [b"new"] * 2


def test_each_close_fails_after_an_unlock_until_fsync_reports_the_error(paths):
    with map_yielded_file(paths) as (writer, mapping):
        fcntl.flock(writer, fcntl.LOCK_EX)
        mapping[0] = b"x"
        fcntl.flock(writer, fcntl.LOCK_UN)
        for _ in range(2):
            with expect_errno(errno.EBUSY):
                os.close(os.dup(writer))
        with expect_errno(errno.EBUSY):
            os.fsync(writer)
        os.close(writer)


def test_later_fsync_reports_the_error_of_a_mapping_without_a_descriptor(paths):
    with map_yielded_file(paths) as (writer, mapping):
        os.close(writer)
        mapping[0] = b"x"
        with open_descriptor(paths[0], os.O_RDONLY) as reader:
            with expect_errno(errno.EBUSY):
                os.fsync(reader)
            os.fsync(reader)
