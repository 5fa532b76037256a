"""Drops of pages that a direct read has pinned (docs/semantics.md, "Known gaps")."""

import fcntl
import os

import pytest

from harness.files import write_file
from harness.posix import open_descriptor, requires_root
from test_mapped_stores import PAGE_SIZE, map_file
from test_pinned_pages import read_into_mapping


@requires_root
@pytest.mark.xfail(reason="an invalidation detaches a pinned page", strict=False)
@pytest.mark.parametrize("change", ["truncation", "remote_write"])
def test_change_of_another_page_keeps_a_direct_read_into_a_mapping(start_cluster, change):
    cluster = start_cluster(nodes=1, hosts=3)
    path = cluster.get_mount(0) / "file"
    write_file(path, b"." * 2 * PAGE_SIZE)
    with map_file(path) as (descriptor, mapping), read_into_mapping(cluster, mapping):
        if change == "truncation":
            os.ftruncate(descriptor, PAGE_SIZE)
        else:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            with open_descriptor(cluster.get_mount(1) / "file", os.O_WRONLY) as remote:
                os.pwrite(remote, b"remote", PAGE_SIZE)
            path.read_bytes()
