"""Open gaps of cached writes (docs/semantics.md, "Known gaps")."""

import errno
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.posix import open_descriptor, open_yielding_descriptor


@pytest.mark.xfail(reason="the kernel copies a cached write before its request", strict=False)
def test_refused_cached_write_is_never_visible(start_cluster):
    cluster = start_cluster(write_wait="100ms")
    path, owner_path = (cluster.get_mount(index) / "file" for index in range(2))
    path.write_bytes(b"content")
    with (
        open_yielding_descriptor(path) as descriptor,
        mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping,
        open_descriptor(owner_path, os.O_RDWR),
        ThreadPoolExecutor() as executor,
    ):
        for _ in range(20):
            assert mapping[:] == b"content"
            write = executor.submit(os.pwrite, descriptor, b"refused", 0)
            while not write.done():
                assert mapping[:] == b"content"
            assert write.exception().errno == errno.EBUSY
