"""A read call that has taken a file's last page finds the new bytes there when the file grows.

No test can stop a call between its pages and the size. A pipe holds a page in the same way, and
shows whether later changes reach it.
"""

import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import stat

import pytest

from harness.commands import wait_until
from harness.posix import expect_errno, open_descriptor

pytestmark = pytest.mark.kernel

VISIBILITY_TIMEOUT = 10


@contextlib.contextmanager
def hold_first_page(descriptor, length):
    """Yields a function that returns the first `length` bytes that the page has by then."""
    read_end, write_end = os.pipe()
    with open(read_end, "rb", buffering=0) as pipe, open(write_end, "wb"):
        assert os.splice(descriptor, write_end, length, offset_src=0) == length
        yield lambda: pipe.read(length)


def is_first_page_cached(descriptor):
    residency = ctypes.c_ubyte()
    with mmap.mmap(descriptor, 1, mmap.MAP_PRIVATE) as mapping:
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        assert ctypes.CDLL(None).mincore(address, 1, ctypes.byref(residency)) == 0
    return residency.value & 1 == 1


def open_and_write(path, flags, content):
    with open_descriptor(path, flags) as descriptor:
        assert os.write(descriptor, content) == len(content)


@pytest.mark.parametrize("new_size", [100, 10_000])
def test_remote_growth_fills_a_held_page_in_place(mounts, new_size):
    remote_path, path = (mount / "log" for mount in mounts)
    remote_path.write_bytes(b"old")
    content = b"new".ljust(new_size, b"x")
    with open_descriptor(path, os.O_RDONLY) as reader, hold_first_page(reader, 3) as read_page:
        open_and_write(remote_path, os.O_WRONLY, content)
        remote_path.chmod(0o6755)
        modify_time = remote_path.stat().st_mtime_ns
        assert path.read_bytes() == content
        assert read_page() == b"new"
    for status in (path.stat(), remote_path.stat()):
        assert (stat.S_IMODE(status.st_mode), status.st_mtime_ns) == (0o6755, modify_time)


def copy_range_to_end(writer, path):
    (path.parent / "source").write_bytes(bytes(5))
    with open_descriptor(path.parent / "source", os.O_RDONLY) as source:
        assert os.copy_file_range(source, writer, 5, 0, 3) == 5


EXTENSIONS = {
    "write": lambda writer, path: os.write(writer, bytes(5)),
    "append": lambda writer, path: open_and_write(path, os.O_WRONLY | os.O_APPEND, bytes(5)),
    "truncate": lambda writer, path: os.ftruncate(writer, 8),
    "fallocate": lambda writer, path: os.posix_fallocate(writer, 0, 8),
    "copy": copy_range_to_end,
}


@pytest.mark.parametrize("extension", EXTENSIONS)
def test_local_growth_keeps_a_held_page(mounts, extension):
    path = mounts[0] / "log"
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as writer:
        os.write(writer, b"old")
        with open_descriptor(path, os.O_RDONLY) as reader, hold_first_page(reader, 3) as read_page:
            EXTENSIONS[extension](writer, path)
            os.pwrite(writer, b"new", 0)
            assert read_page() == b"new"
            assert os.pread(reader, 100, 0) == b"new" + bytes(5)


def test_truncation_writes_no_zeros_to_a_held_page(mounts):
    path, remote_path = (mount / "log" for mount in mounts)
    content = b"x" * 3000
    for flags, target in ((os.O_RDONLY, path), (os.O_RDONLY, remote_path), (os.O_RDWR, None)):
        path.write_bytes(content)
        with open_descriptor(path, flags) as reader, hold_first_page(reader, 3000) as read_page:
            os.truncate(target or reader, 100)
            assert path.read_bytes() == content[:100]
            assert read_page() == content, target


def test_append_at_an_old_size_waits_for_the_reader_of_a_held_page(mounts):
    remote_path, path = (mount / "log" for mount in mounts)
    with (
        open_descriptor(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT) as appender,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        os.write(appender, b"one")
        with open_descriptor(path, os.O_RDONLY) as reader, hold_first_page(reader, 3):
            open_and_write(remote_path, os.O_WRONLY | os.O_APPEND, b", two")
            append = pool.submit(os.write, appender, b", three")
            with pytest.raises(TimeoutError):
                append.result(timeout=0.7)
        assert append.result() == 7
    assert path.read_bytes() == remote_path.read_bytes() == b"one, two, three"


def test_refused_append_keeps_a_held_page(start_cluster):
    cluster = start_cluster(write_wait="1s")
    remote_path, path = (cluster.get_mount(index) / "log" for index in range(2))
    path.write_bytes(b"old")
    with open_descriptor(path, os.O_RDWR) as local, hold_first_page(local, 3) as read_page:
        fcntl.flock(local, fcntl.LOCK_EX)
        fcntl.flock(local, fcntl.LOCK_UN)  # The host now yields the ownership.
        with open_descriptor(remote_path, os.O_RDWR) as owner:
            fcntl.flock(owner, fcntl.LOCK_EX)
            with expect_errno(errno.EBUSY):
                os.pwrite(local, b"refused", 3)
        fcntl.flock(local, fcntl.LOCK_EX)
        os.pwrite(local, b"new", 0)
        os.pwrite(local, b"end", 10)
        assert (read_page(), os.pread(local, 100, 0)) == (b"new", b"new" + bytes(7) + b"end")


def test_reader_follows_appenders_that_take_turns(mounts):
    paths = [mount / "log" for mount in mounts]
    flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
    with (
        open_descriptor(paths[0], flags) as first,
        open_descriptor(paths[1], flags) as second,
        open_descriptor(paths[0], os.O_RDONLY) as reader,
    ):
        for _ in range(5):
            os.write(second, b"remote\n")
            os.write(first, b"local\n")
            assert os.read(reader, 100) == b"remote\nlocal\n"
            wait_until(lambda: not is_first_page_cached(reader))


def test_seek_to_the_end_follows_a_log_whose_last_page_is_mapped(mounts):
    """The seek holds the inode lock, which the fill of that page needs."""
    remote_path, path = (mount / "log" for mount in mounts)
    remote_path.write_bytes(b"first")
    with (
        open_descriptor(path, os.O_RDONLY) as reader,
        mmap.mmap(reader, 0, prot=mmap.PROT_READ) as mapping,
    ):
        assert mapping[:] == b"first"
        open_and_write(remote_path, os.O_WRONLY, b"FIRST, second")
        wait_until(lambda: os.lseek(reader, 0, os.SEEK_END) == 13, VISIBILITY_TIMEOUT)
        assert (mapping[:], os.pread(reader, 100, 0)) == (b"FIRST", b"FIRST, second")
