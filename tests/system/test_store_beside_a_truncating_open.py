"""A store that follows an extension, beside a concurrent truncation."""

import collections
import mmap
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest


def truncate_by_open(path):
    os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))


def truncate_by_path(path):
    os.truncate(path, 0)


@pytest.mark.kernel
@pytest.mark.parametrize("truncate_file", [truncate_by_open, truncate_by_path])
def test_a_store_after_an_extension_survives_an_earlier_truncation(start_cluster, truncate_file):
    path = start_cluster(nodes=1, replicas=1, hosts=1).get_mount(0) / "file"
    path.write_bytes(b"o" * 4096)
    counts = collections.Counter()
    deadline = time.monotonic() + 8
    with open(path, "r+b", 0) as file:
        with mmap.mmap(file.fileno(), 0) as mapping, ThreadPoolExecutor(1) as pool:
            source = os.memfd_create("source")
            os.write(source, b"s")

            def store_byte():  # A read into the mapping gives EFAULT instead of SIGBUS.
                try:
                    return os.preadv(source, [memoryview(mapping)[:1]], 0) == 1
                except OSError:
                    return False

            while time.monotonic() < deadline:
                file.truncate(4096)
                store_byte()
                truncation = pool.submit(truncate_file, path)
                time.sleep(random.random() * 0.002)
                file.truncate(4096)
                is_stored = store_byte()
                truncation.result()
                os.fsync(file.fileno())
                counts[is_stored, os.pread(file.fileno(), 1, 0)] += 1
    # If the file has a byte, the truncation preceded the extension, and so the store.
    assert counts[True, b"\0"] == 0
