"""Calls within the documented limits must not make a metadata shard apply one entry for long."""

import os

XATTR_COUNT = 12000
# The work takes a few seconds. A cost for each pair of a record and an xattr takes minutes.
DRAIN_TIMEOUT_SECONDS = 40


def test_many_xattrs_of_one_file_commit(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    with open(cluster.get_mount(0) / "file", "wb") as file:
        for index in range(XATTR_COUNT):
            os.setxattr(file.fileno(), f"user.{index:x}", b"%d" % (index % 10))
        os.fsync(file.fileno())
        cluster.drain(0, timeout=DRAIN_TIMEOUT_SECONDS)
    cluster.kill("node-0")
    cluster.start("node-0")
    for index in range(0, XATTR_COUNT, 997):
        value = os.getxattr(cluster.get_mount(1) / "file", f"user.{index:x}")
        assert value == b"%d" % (index % 10)
