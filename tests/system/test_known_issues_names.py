"""Open defects of locks and names. Each test states the correct behaviour."""

import fcntl
import os

import pytest

from harness.posix import open_descriptor


@pytest.mark.xfail(reason="the kernel sends FUSE no lock of a directory or FIFO", strict=False)
@pytest.mark.parametrize("create", [os.mkdir, os.mkfifo])
def test_a_lock_on_a_directory_or_fifo_excludes_another_host(mounts, create):
    create(mounts[0] / "node")
    flags = os.O_RDONLY | os.O_NONBLOCK
    with (
        open_descriptor(mounts[0] / "node", flags) as first,
        open_descriptor(mounts[1] / "node", flags) as second,
    ):
        fcntl.flock(first, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with pytest.raises(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
