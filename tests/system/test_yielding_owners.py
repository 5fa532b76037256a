"""An owner yields a file to other appenders, but not from under a mapping that uses no locks."""

import errno
import fcntl
import mmap
import os
import time

import pytest

from harness.posix import expect_errno, open_descriptor
from harness.threads import repeat_in_threads


@pytest.fixture
def paths(start_cluster):
    cluster = start_cluster(write_wait="2s")
    return [cluster.get_mount(index) / "file" for index in range(2)]


def test_an_unused_mapping_does_not_yield_to_a_lock_holder(paths):
    paths[0].write_bytes(b"old")
    with (
        open_descriptor(paths[0], os.O_RDWR) as owner,
        mmap.mmap(owner, 0) as mapping,
        open_descriptor(paths[1], os.O_RDWR) as remote,
    ):
        fcntl.flock(remote, fcntl.LOCK_EX)
        with expect_errno(errno.EBUSY):
            os.write(remote, b"bad")
        mapping[:] = b"new"
        mapping.flush()
    assert paths[1].read_bytes() == b"new"


def test_a_descriptor_that_is_mapped_later_does_not_yield_to_a_lock_holder(paths):
    """Until the mmap, its requests are those of an SQLite connection that has run no statement."""
    paths[0].write_bytes(b"old")
    with (
        open_descriptor(paths[0], os.O_RDWR) as owner,
        open_descriptor(paths[1], os.O_RDWR) as remote,
    ):
        assert os.pread(owner, 100, 0) == b"old"
        fcntl.flock(remote, fcntl.LOCK_EX)
        with expect_errno(errno.EBUSY):
            os.write(remote, b"bad")
        with mmap.mmap(owner, 0) as mapping:
            mapping[:] = b"new"
            mapping.flush()
    assert paths[1].read_bytes() == b"new"


def test_a_busy_appender_gives_another_host_its_turn(mounts):
    line_count = 10
    with (
        open_descriptor(mounts[0] / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT) as busy,
        repeat_in_threads(lambda: os.write(busy, b"host 0\n" * 150), 1),
    ):
        deadline = time.monotonic() + 20
        for _ in range(line_count):
            time.sleep(0.2)
            with open_descriptor(mounts[1] / "log", os.O_WRONLY | os.O_APPEND) as remote:
                os.write(remote, b"host 1\n")
            assert time.monotonic() < deadline
    assert (mounts[0] / "log").read_bytes().count(b"host 1\n") == line_count
