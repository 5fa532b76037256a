"""A cancelled READ request locks no page, although its handler still waits for the data."""

import os
import subprocess
import sys

import pytest

from harness.commands import wait_until
from harness.files import MIB
from harness.posix import open_descriptor
from test_failed_writes import read_status
from test_last_page import hold_first_page

pytestmark = pytest.mark.kernel

# Without readahead, the request is synchronous, and so a signal can cancel it.
READER = """
import mmap, sys
mapping = mmap.mmap(int(sys.argv[1]), 0, prot=mmap.PROT_READ)
mapping.madvise(mmap.MADV_RANDOM)
print(flush=True)
input()
print(flush=True)
mapping[0]
"""


def test_truncation_drops_the_page_of_a_cancelled_read(cluster, mounts):
    path, remote_path = (mount / "file" for mount in mounts)
    remote_path.write_bytes(os.urandom(MIB))
    nodes = [target for target in cluster.list_targets() if target.startswith("node")]
    content = b"x" * 4096
    with open_descriptor(path, os.O_RDWR) as descriptor:
        command = [sys.executable, "-I", "-c", READER, str(descriptor)]
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        with subprocess.Popen(command, pass_fds=[descriptor], **options) as reader:
            reader.stdout.readline()
            cluster.pause(*nodes)
            reader.stdin.write(b"\n")
            reader.stdout.readline()
            wait_until(lambda: "(running)" not in read_status(reader.pid))
            reader.kill()
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)  # Other pages need the nodes.
        os.pwrite(descriptor, content, 0)
        with hold_first_page(descriptor, len(content)) as read_page:
            os.ftruncate(descriptor, 100)
            cluster.resume(*nodes)
            assert read_page() == content
