"""An append does not start at the intermediate size that the fill of a page gives the kernel."""

import os

import pytest

from harness.posix import open_descriptor
from test_last_page import hold_first_page

pytestmark = pytest.mark.kernel


def test_append_beside_a_held_page_overwrites_nothing(mounts):
    for index in range(10):
        remote_path, path = (mount / f"log-{index}" for mount in mounts)
        with open(remote_path, "wb", buffering=0) as remote_file:
            remote_file.write(b"old")
            with open_descriptor(path, os.O_RDONLY) as reader:
                with open_descriptor(path, os.O_WRONLY) as writer, hold_first_page(reader, 3):
                    remote_file.write(b"x" * 10_000)
                    remote_file.close()
                    os.pwritev(writer, [b"appended"], -1, os.RWF_APPEND)
        assert remote_path.read_bytes().find(b"appended") == 10_003
