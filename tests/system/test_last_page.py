"""A read call that has taken a file's last page finds the new bytes there when the file grows.

No test can stop a call between its pages and the size. A pipe holds a page in the same way, and
shows whether later changes reach it.
"""

import contextlib
import mmap
import os
import stat

import pytest

from harness.commands import wait_until
from harness.posix import open_descriptor

pytestmark = pytest.mark.kernel

VISIBILITY_TIMEOUT = 10


@contextlib.contextmanager
def hold_first_page(descriptor, length):
    """Yields a function that returns the first `length` bytes that the page has by then."""
    read_end, write_end = os.pipe()
    with open(read_end, "rb", buffering=0) as pipe, open(write_end, "wb"):
        assert os.splice(descriptor, write_end, length, offset_src=0) == length
        yield lambda: pipe.read(length)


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


def test_local_append_keeps_a_held_page(mounts):
    path = mounts[0] / "log"
    path.write_bytes(b"old")
    with open_descriptor(path, os.O_RDWR) as reader, hold_first_page(reader, 3) as read_page:
        open_and_write(path, os.O_WRONLY | os.O_APPEND, b" line")
        os.pwrite(reader, b"new", 0)
        assert read_page() == b"new"
        assert os.pread(reader, 100, 0) == b"new line"


def test_truncation_writes_no_zeros_to_a_held_page(mounts):
    path, remote_path = (mount / "log" for mount in mounts)
    content = b"x" * 3000
    for flags, target in ((os.O_RDONLY, path), (os.O_RDONLY, remote_path), (os.O_RDWR, None)):
        path.write_bytes(content)
        with open_descriptor(path, flags) as reader, hold_first_page(reader, 3000) as read_page:
            os.truncate(target or reader, 100)
            assert path.read_bytes() == content[:100]
            assert read_page() == content, target


@contextlib.contextmanager
def map_remotely_grown_log(mounts):
    remote_path, path = (mount / "log" for mount in mounts)
    remote_path.write_bytes(b"first")
    with (
        open_descriptor(path, os.O_RDONLY) as reader,
        mmap.mmap(reader, 0, prot=mmap.PROT_READ) as mapping,
    ):
        assert mapping[:] == b"first"
        open_and_write(remote_path, os.O_WRONLY, b"FIRST, second")
        yield reader, mapping


def test_seek_to_the_end_follows_a_log_whose_last_page_is_mapped(mounts):
    """The seek holds the inode lock, which the fill of that page needs."""
    with map_remotely_grown_log(mounts) as (reader, mapping):
        wait_until(lambda: os.lseek(reader, 0, os.SEEK_END) == 13, VISIBILITY_TIMEOUT)
        assert (mapping[:], os.pread(reader, 100, 0)) == (b"FIRST", b"FIRST, second")


def test_xattr_change_follows_a_log_whose_last_page_is_mapped(mounts):
    """Its permission check holds the inode lock, and cannot continue at the old size."""
    with map_remotely_grown_log(mounts) as (reader, mapping):
        os.setxattr(reader, "user.name", b"value")
        assert (mapping[:], os.pread(reader, 100, 0)) == (b"FIRST", b"FIRST, second")
