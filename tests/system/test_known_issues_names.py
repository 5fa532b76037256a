"""Open defects of sizes and times. Each test states the correct behaviour."""

import ctypes
import os

from harness.known_issues import expect_known_issue
from harness.posix import open_yielding_descriptor


def test_an_ftruncate_of_a_direct_descriptor_to_the_previous_size_gets_no_eintr(mounts):
    with open_yielding_descriptor(mounts[0] / "file", os.O_DIRECT) as descriptor:
        os.write(descriptor, b"old")
        (mounts[1] / "file").write_bytes(b"new content")
        with expect_known_issue("the request looks like the rollback of a failed write"):
            assert ctypes.CDLL(None).ftruncate(descriptor, ctypes.c_long(3)) == 0
