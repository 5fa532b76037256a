"""The close of any descriptor ends the fcntl locks of its process."""

import fcntl
import os

import pytest

from harness.posix import open_descriptor


@pytest.mark.kernel
def test_the_close_of_a_reader_ends_the_lock_of_another_descriptor(mounts):
    path, remote_path = (mount / "file" for mount in mounts)
    with (
        open_descriptor(remote_path, os.O_RDWR | os.O_CREAT) as remote,
        open_descriptor(path, os.O_RDWR) as writer,
    ):
        with open_descriptor(path, os.O_RDONLY):
            fcntl.lockf(writer, fcntl.LOCK_EX)
        fcntl.lockf(remote, fcntl.LOCK_EX | fcntl.LOCK_NB)
