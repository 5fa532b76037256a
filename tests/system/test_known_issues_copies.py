"""Open bugs of copy_file_range."""

import os

import pytest

from harness.files import MIB, generate_bytes, write_file
from harness.posix import open_descriptor


@pytest.mark.xfail(reason="the kernel would discard adjacent mapped stores", strict=False)
def test_a_large_unaligned_copy_to_a_readable_descriptor_transfers_no_chunks(cluster, mounts):
    size = 8 * MIB + 1
    write_file(mounts[1] / "source", generate_bytes(size))
    cluster.drain(1)
    with (
        open_descriptor(mounts[0] / "source", os.O_RDONLY) as source,
        open_descriptor(mounts[0] / "copy", os.O_RDWR | os.O_CREAT) as destination,
    ):
        os.write(destination, b"header")
        assert os.copy_file_range(source, destination, size) == size
    assert cluster.query_admin("host", "list")["hosts"][0]["downloaded_bytes"] < MIB
