"""Stores to a mapping that precede an open with O_TRUNC never return to the file."""

import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.posix import open_descriptor

SIZE = 4 << 20


@pytest.mark.parametrize("offset", [0, SIZE])
def test_a_writeback_does_not_undo_a_truncating_open(mounts, offset):
    path = mounts[0] / "file"
    with (
        open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor,
        ThreadPoolExecutor(1) as executor,
    ):

        def open_reader(barrier):
            barrier.wait()
            os.close(os.open(path, os.O_RDONLY))  # Starts a writeback.

        for _ in range(20):
            os.ftruncate(descriptor, SIZE)
            with mmap.mmap(descriptor, SIZE) as mapping:
                mapping[:] = b"o" * SIZE
                barrier = threading.Barrier(2, timeout=60)
                reader = executor.submit(open_reader, barrier)
                barrier.wait()
                with open_descriptor(path, os.O_WRONLY | os.O_TRUNC) as writer:
                    os.pwrite(writer, b"new", offset)
                reader.result()
            for mount in mounts:
                content = (mount / "file").read_bytes()
                assert (len(content), content.count(b"o")) == (offset + 3, 0)
                assert content.endswith(b"new")
