"""The kernel accepts no lower size while a truncation or an extending write awaits its reply."""

import os
from concurrent.futures import ThreadPoolExecutor, wait
from mmap import PAGESIZE

import pytest

from harness.posix import open_descriptor
from test_kernel_size import hold_lock, open_on_each_host

pytestmark = pytest.mark.kernel

REFUSED_SIZE_SECONDS = 5  # FileUpdater::kRefusedSizeTimeout.
CHANGES = {
    "write": lambda descriptor: os.pwrite(descriptor, b"c" * 10, 8 * PAGESIZE),
    "truncation": lambda descriptor: os.ftruncate(descriptor, 8 * PAGESIZE),
}


@pytest.mark.parametrize("change", CHANGES)
def test_read_after_a_remote_truncation_outlasts_a_waiting_change(start_cluster, change):
    cluster = start_cluster(nodes=1, write_wait="120s")
    mounts = [cluster.get_mount(index) for index in range(2)]
    with (
        open_on_each_host(mounts, os.O_RDWR) as (local, remote),
        open_descriptor(mounts[0] / "log", os.O_RDONLY) as reader,
        ThreadPoolExecutor() as executor,
    ):
        with hold_lock(local):
            os.write(local, b"a" * 3 * PAGESIZE)
        with hold_lock(remote):
            os.pwrite(remote, b"a", 0)
            waiting_change = executor.submit(CHANGES[change], local)
            wait([waiting_change], timeout=1)
            os.ftruncate(remote, 100)
            os.fsync(remote)
            executor.submit(os.stat, mounts[0] / "log")
            wait([waiting_change], timeout=1)
            # The first call is within the kernel's size, and so sends a READ instead of a GETATTR.
            reads = [executor.submit(os.pread, reader, n * PAGESIZE, 0) for n in (1, 4)]
            wait(reads, timeout=REFUSED_SIZE_SECONDS + 3)
        waiting_change.result()
        for read in reads:
            assert read.result().rstrip(b"\0") == b"a" * 100
