"""Stores to a mapping that precede an open with O_TRUNC never return to the file."""

import contextlib
import errno
import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.limits import fill_until_refused
from harness.posix import expect_errno, open_descriptor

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


def test_a_truncating_open_at_a_quota_reports_only_earlier_writeback_errors(start_cluster):
    cluster = start_cluster(hosts=1)
    cluster.run_admin("project", "create", "show", "/show", "--max-size", "1MiB")
    directory = cluster.get_mount(0) / "show"
    paths = [directory / name for name in ["dirty", "failed"]]
    for path in paths:
        path.write_bytes(b"o" * mmap.PAGESIZE)
    fill_until_refused(cluster, directory, errno.EDQUOT)
    with contextlib.ExitStack() as stack:

        def map_file(path):
            descriptor = stack.enter_context(open_descriptor(path, os.O_RDWR))
            return descriptor, stack.enter_context(mmap.mmap(descriptor, 0))

        (dirty_descriptor, dirty_mapping), (failed_descriptor, failed_mapping) = map(
            map_file, paths
        )
        dirty_mapping[:1] = failed_mapping[:1] = b"s"
        with open_descriptor(paths[1], os.O_RDONLY) as reader, expect_errno(errno.EDQUOT):
            os.fsync(reader)
        for path in paths:
            with open_descriptor(path, os.O_WRONLY | os.O_TRUNC) as writer:
                os.fsync(writer)
        os.fsync(dirty_descriptor)
        with expect_errno(errno.EDQUOT):
            os.fsync(failed_descriptor)
