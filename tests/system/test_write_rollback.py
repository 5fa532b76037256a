"""The truncation with which the kernel reverts a failed O_DIRECT write removes no other bytes."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.posix import open_descriptor, open_yielding_descriptor

pytestmark = pytest.mark.kernel


def write_unless_busy(descriptor, data, offset):
    try:
        os.pwrite(descriptor, data, offset)
    except OSError as error:
        assert error.errno == errno.EBUSY


@pytest.mark.usefixtures("direct_io_mode")
def test_failed_direct_write_keeps_the_appends_of_another_host(start_cluster):
    cluster = start_cluster(write_wait="1s")
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    with contextlib.ExitStack() as stack:
        descriptor = stack.enter_context(open_yielding_descriptor(path, os.O_DIRECT))
        executor = stack.enter_context(ThreadPoolExecutor())
        with open_descriptor(remote_path, os.O_WRONLY | os.O_SYNC) as remote_descriptor:
            os.write(remote_descriptor, b"first,")
            write = executor.submit(write_unless_busy, descriptor, b"direct", 4096)
            # The write fails after 1 s. Its truncation would wait another second for the owner.
            time.sleep(1.5)
            os.write(remote_descriptor, b"second")
        write.result()
    assert [each.read_bytes()[:12] for each in (path, remote_path)] == 2 * [b"first,second"]


@pytest.mark.parametrize("content", [b"new", b"new content", b"n"])
@pytest.mark.usefixtures("direct_io_mode")
def test_ftruncate_to_an_outdated_size_takes_effect(mounts, content):
    path, remote_path = (mount / "file" for mount in mounts)
    with open_yielding_descriptor(path, os.O_DIRECT) as descriptor:
        os.write(descriptor, b"old")
        remote_path.write_bytes(content)
        os.ftruncate(descriptor, 3)  # Repeats the call after EINTR.
    assert remote_path.read_bytes() == content[:3].ljust(3, b"\0")


@pytest.mark.parametrize("flags", [os.O_DIRECT, 0])
@pytest.mark.usefixtures("direct_io_mode")
def test_ftruncate_to_an_outdated_size_needs_one_repetition(mounts, flags):
    path, remote_path = (mount / "file" for mount in mounts)
    libc = ctypes.CDLL(None, use_errno=True)
    with open_yielding_descriptor(path, flags) as descriptor:
        os.write(descriptor, b"old")
        remote_path.write_bytes(b"new content")
        if libc.ftruncate(descriptor, ctypes.c_long(3)) != 0:
            assert ctypes.get_errno() == errno.EINTR
            assert remote_path.read_bytes() == b"new content"
            assert libc.ftruncate(descriptor, ctypes.c_long(3)) == 0
    assert remote_path.read_bytes() == b"new"


@pytest.mark.usefixtures("direct_io_mode")
def test_ftruncate_to_any_other_size_needs_no_repetition(mounts):
    path, remote_path = (mount / "file" for mount in mounts)
    with open_yielding_descriptor(path, os.O_DIRECT) as descriptor:
        os.write(descriptor, b"old")
        remote_path.write_bytes(b"new content")
        assert ctypes.CDLL(None).ftruncate(descriptor, ctypes.c_long(5)) == 0
    assert remote_path.read_bytes() == b"new c"


@pytest.mark.parametrize("open_flags", [os.O_DIRECT, 0], ids=["open", "fcntl"])
@pytest.mark.usefixtures("direct_io_mode")
def test_direct_write_from_an_invalid_address_keeps_the_data_of_another_host(mounts, open_flags):
    path, remote_path = (mount / "file" for mount in mounts)
    with (
        open_yielding_descriptor(path, open_flags) as descriptor,
        mmap.mmap(-1, 4096, prot=0) as buffer,
    ):
        if not open_flags:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        remote_path.write_bytes(b"remote")
        for _ in range(3):
            with pytest.raises(OSError, match=f"Errno {errno.EFAULT}"):
                os.write(descriptor, buffer)
    assert remote_path.read_bytes() == b"remote"


@pytest.mark.usefixtures("direct_io_mode")
def test_ftruncate_after_a_failed_direct_overwrite_takes_effect(start_cluster):
    cluster = start_cluster(write_wait="1s")
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    with open_yielding_descriptor(path, os.O_DIRECT) as descriptor:
        os.write(descriptor, b"old")
        with open_descriptor(remote_path, os.O_WRONLY | os.O_SYNC) as remote_descriptor:
            os.write(remote_descriptor, b"new")
            # This write does not extend the file, so no rollback follows it.
            with pytest.raises(OSError, match=f"Errno {errno.EBUSY}"):
                os.pwrite(descriptor, b"d", 0)
        os.ftruncate(descriptor, 3)
    assert remote_path.read_bytes() == b"new"
