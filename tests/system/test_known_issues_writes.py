"""Open gaps of cached writes (docs/reference/known-issues.md)."""

import ctypes
import errno
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.async_io import requires_x86_64, start_ring_write
from harness.known_issues import expect_known_issue
from harness.posix import open_descriptor, open_yielding_descriptor
from test_kernel_size import RWF_NOAPPEND, hold_lock, open_on_each_host


def test_refused_cached_write_is_never_visible(start_cluster):
    cluster = start_cluster(write_wait="100ms")
    path, owner_path = (cluster.get_mount(index) / "file" for index in range(2))
    path.write_bytes(b"content")
    with (
        open_yielding_descriptor(path) as descriptor,
        mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping,
        open_descriptor(owner_path, os.O_RDWR),
        ThreadPoolExecutor() as executor,
    ):
        for _ in range(20):
            assert mapping[:] == b"content"
            write = executor.submit(os.pwrite, descriptor, b"refused", 0)
            with expect_known_issue(
                "the kernel copies a cached write before its request", is_race=True
            ):
                while not write.done():
                    assert mapping[:] == b"content"
            assert write.exception().errno == errno.EBUSY


@requires_x86_64
def test_ring_write_can_override_the_append_flag_at_an_outdated_size(mounts):
    with open_on_each_host(mounts, os.O_RDWR | os.O_APPEND) as (local, remote):
        os.write(local, b"header, ")
        os.write(remote, b"body")
        with start_ring_write(local, b"BODY", 8, RWF_NOAPPEND) as wait_for_result:
            expected = b"header, body" if wait_for_result() == -errno.EINTR else b"header, BODY"
    with expect_known_issue("FUSE does not report RWF_NOAPPEND", is_race=True):
        assert (mounts[1] / "log").read_bytes() == expected


@pytest.mark.parametrize(
    "flags, get_size",
    [(os.O_APPEND, os.path.getsize), (0, lambda path: len(path.read_bytes()))],
    ids=["stat_beside_append", "read_of_written_page"],
)
def test_waiting_cached_write_delays_no_call(start_cluster, flags, get_size):
    cluster = start_cluster(write_wait="3s")
    mounts = [cluster.get_mount(index) for index in range(2)]
    with (
        open_on_each_host(mounts, os.O_RDWR | flags) as (local, remote),
        hold_lock(remote),
        ThreadPoolExecutor() as executor,
    ):
        os.write(remote, b"old ")
        executor.submit(os.pwrite, local, b"x", 0)
        time.sleep(0.3)
        os.write(remote, b"new")
        with expect_known_issue(
            "a cached write keeps the inode lock and its page's lock",
            raises=TimeoutError,
            is_race=True,
        ):
            assert executor.submit(get_size, mounts[0] / "log").result(timeout=1.5) == 7


def test_append_flag_needs_one_repetition_after_a_remote_truncation(mounts):
    libc = ctypes.CDLL(None)  # os.pwritev would repeat the call after EINTR.
    record = ctypes.create_string_buffer(b"new")
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(record), 3)
    with open_on_each_host(mounts, os.O_RDWR) as (local, remote):
        os.write(local, b"old content")
        os.ftruncate(remote, 3)
        arguments = (local, vector, 1, ctypes.c_long(0), os.RWF_APPEND)
        with expect_known_issue(
            "the kernel accepts no lower size during a cached append", is_race=True
        ):
            assert any(libc.pwritev2(*arguments) == 3 for _ in range(2))
