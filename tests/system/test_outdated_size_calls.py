"""Calls at the size that a file had before another host extended it.

The tests call libc, because Python repeats a call that fails with EINTR.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.async_io import requires_x86_64, start_ring_write
from harness.posix import open_descriptor

pytestmark = [pytest.mark.kernel, pytest.mark.usefixtures("direct_io_mode")]
LIBC = ctypes.CDLL(None, use_errno=True)


def write_vector(descriptor, data, call, *arguments):
    buffer = ctypes.create_string_buffer(data)
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(buffer), len(data))
    return call(descriptor, vector, 1, *map(ctypes.c_long, arguments))


WRITE_CALLS = {
    "write": lambda descriptor, data: LIBC.write(descriptor, data, len(data)),
    "pwrite": lambda descriptor, data: LIBC.pwrite(descriptor, data, len(data), ctypes.c_long(3)),
    "writev": lambda descriptor, data: write_vector(descriptor, data, LIBC.writev),
    "pwritev": lambda descriptor, data: write_vector(descriptor, data, LIBC.pwritev, 3),
    "pwritev2": lambda descriptor, data: write_vector(descriptor, data, LIBC.pwritev2, -1, 0),
}


@contextlib.contextmanager
def open_at_outdated_size(mounts, name, is_direct):
    """Yields a descriptor at position 3, which is its kernel's size of b"new content"."""
    path, remote_path = (mount / name for mount in mounts)
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as owner:
            if is_direct:
                owner.enter_context(open_descriptor(remote_path, os.O_WRONLY | os.O_CREAT))
            descriptor = stack.enter_context(open_descriptor(path, os.O_RDWR | os.O_CREAT))
        fcntl.flock(descriptor, fcntl.LOCK_EX)  # A descriptor that has used a lock yields.
        os.write(descriptor, b"old")
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        remote_path.write_bytes(b"new content")
        yield descriptor


@pytest.mark.parametrize("is_direct", [False, True], ids=["cached", "direct"])
def test_a_write_at_the_previous_size_gets_no_eintr(mounts, is_direct):
    for name, write_data in WRITE_CALLS.items():
        with open_at_outdated_size(mounts, name, is_direct) as descriptor:
            assert write_data(descriptor, b"-CON") == 4, name
            assert os.pread(descriptor, 100, 0) == b"new-CONtent"
        assert [(mount / name).read_bytes() for mount in mounts] == 2 * [b"new-CONtent"]


@pytest.mark.parametrize("is_direct", [False, True], ids=["cached", "direct"])
def test_an_ftruncate_to_the_previous_size_gets_no_eintr(mounts, is_direct):
    with open_at_outdated_size(mounts, "file", is_direct) as descriptor:
        assert LIBC.ftruncate(descriptor, ctypes.c_long(3)) == 0
    assert [(mount / "file").read_bytes() for mount in mounts] == 2 * [b"new"]


@pytest.mark.parametrize("is_direct", [False, True], ids=["cached", "direct"])
def test_an_append_at_the_position_overwrites_nothing(mounts, is_direct):
    with open_at_outdated_size(mounts, "file", is_direct) as descriptor:
        assert os.pwritev(descriptor, [b"!"], 3, os.RWF_APPEND) == 1
    assert (mounts[1] / "file").read_bytes() == b"new content!"


@requires_x86_64
def test_a_ring_append_behind_a_write_overwrites_nothing_after_f_setfl(start_cluster):
    """With O_DIRECT and O_NONBLOCK, the append runs in the submitter as its pwrite returns.

    It then waits for the inode lock, while another thread clears both flags. /proc still shows the
    pwrite, whose descriptor and offset are those of the append's request.
    """
    cluster = start_cluster(write_wait="1s")
    path, owner_path = (cluster.get_mount(index) / "log" for index in range(2))

    def overwrite_start(delay_seconds):
        time.sleep(delay_seconds)
        return LIBC.pwrite(descriptor, b"f", 1, ctypes.c_long(0))

    def change_flags_and_extend():
        for seconds, flags in ((0.6, os.O_DIRECT | os.O_NONBLOCK), (0.9, 0)):
            time.sleep(seconds)
            fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
        time.sleep(0.8)
        os.write(owner, b"second")
        owner_stack.close()

    with contextlib.ExitStack() as stack:
        owner_stack = stack.enter_context(contextlib.ExitStack())
        owner = owner_stack.enter_context(open_descriptor(owner_path, os.O_WRONLY | os.O_CREAT))
        os.write(owner, b"first,")
        descriptor = stack.enter_context(open_descriptor(path, os.O_WRONLY))
        executor = stack.enter_context(ThreadPoolExecutor())
        # Each of the two pwrite calls holds the inode lock for 1 s, and gets EBUSY.
        tasks = [executor.submit(overwrite_start, 0.3), executor.submit(change_flags_and_extend)]
        with_append = (descriptor, b"ring", 0, os.RWF_APPEND)
        wait_for_result = stack.enter_context(start_ring_write(*with_append))
        count = LIBC.pwrite(descriptor, b"call", 4, ctypes.c_long(6))
        result = wait_for_result()
        for task in tasks:
            task.result()
    assert count == -1
    assert result in (4, -errno.EINTR, -errno.EBUSY, -errno.EAGAIN)
    assert owner_path.read_bytes() == b"first,second" + b"ring" * (result == 4)
