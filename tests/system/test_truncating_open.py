"""An open with O_TRUNC beside another host's writer. Its OPEN request lacks that flag."""

import ctypes
import errno
import mmap
import os
import struct
import threading

import pytest

from harness.posix import expect_errno, open_descriptor

pytestmark = pytest.mark.kernel
SYS_OPENAT2, AT_FDCWD = 437, -100


def open_with_openat2(path, flags):
    how = struct.pack("QQQ", flags, 0, 0)
    arguments = (ctypes.c_long(AT_FDCWD), bytes(path), how, ctypes.c_long(len(how)))
    return ctypes.CDLL(None).syscall(SYS_OPENAT2, *arguments)


@pytest.mark.parametrize("open_path", [os.open, open_with_openat2])
def test_the_open_awaits_the_owner_and_can_be_mapped(mounts, open_path):
    path, remote_path = (mount / "file" for mount in mounts)
    with open(remote_path, "wb", 0) as remote:
        remote.write(b"remote")
        timer = threading.Timer(0.5, remote.close)
        timer.start()
        with open(open_path(path, os.O_RDWR | os.O_TRUNC), "r+b", 0) as file:
            assert file.read() == b""
            file.truncate(5)
            with mmap.mmap(file.fileno(), 0) as mapping:
                mapping[:] = b"local"
        timer.join()
    assert remote_path.read_bytes() == b"local"


def test_an_empty_file_of_a_live_owner_needs_no_truncation(start_cluster):
    cluster = start_cluster(write_wait="1s")
    path, remote_path = (cluster.get_mount(index) / "lock" for index in range(2))
    with open(remote_path, "wb", 0) as remote:
        with open_descriptor(path, os.O_WRONLY | os.O_TRUNC):
            remote.write(b"remote")
            with expect_errno(errno.EBUSY):
                os.truncate(path, 0)
    assert path.read_bytes() == b"remote"


def test_an_empty_version_of_an_isolated_owner_is_not_truncated(start_cluster):
    cluster = start_cluster(write_wait="1s", fault_injection=True)
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    with open(remote_path, "wb", 0) as remote, open_descriptor(path, os.O_WRONLY):
        cluster.partition("host-1")
        try:
            remote.write(b"remote")
            os.fsync(remote.fileno())
            with expect_errno(errno.EBUSY):
                os.truncate(path, 0)
        finally:
            cluster.heal("host-1")
    cluster.drain(1)
    assert path.read_bytes() == b"remote"
