"""Open defects of sizes and times. Each test states the correct behaviour."""

import ctypes
import os

import pytest

from harness.posix import open_yielding_descriptor
from test_link_removals import remove_link_in_full_pool


@pytest.mark.xfail(reason="the request looks like the rollback of a failed write", strict=False)
def test_an_ftruncate_of_a_direct_descriptor_to_the_previous_size_gets_no_eintr(mounts):
    with open_yielding_descriptor(mounts[0] / "file", os.O_DIRECT) as descriptor:
        os.write(descriptor, b"old")
        (mounts[1] / "file").write_bytes(b"new content")
        assert ctypes.CDLL(None).ftruncate(descriptor, ctypes.c_long(3)) == 0


@pytest.mark.xfail(reason="the write's record assigns its earlier time", strict=False)
def test_a_write_that_a_full_pool_delays_keeps_the_change_time_of_a_later_unlink(start_cluster):
    cluster = remove_link_in_full_pool(start_cluster)
    change_time = (cluster.get_mount(0) / "file").stat().st_ctime_ns
    (cluster.get_mount(1) / "filler").unlink()
    cluster.drain(1)
    cluster.collect_garbage()
    cluster.drain(0)
    assert (cluster.get_mount(1) / "file").stat().st_ctime_ns == change_time
