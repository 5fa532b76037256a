"""A mount omits FUSE_ASYNC_DIO if the kernel then advances the positions of io_uring."""

import contextlib
import errno
import os
import sys
import time
import timeit
from mmap import PAGESIZE

import pytest

from harness.async_io import (
    FILE_POSITION,
    IORING_OP_WRITE,
    IOSQE_FIXED_FILE,
    call_without_io_uring,
    open_ring,
    read_with_ring,
    requires_x86_64,
    write_with_ring,
)
from harness.files import MIB
from harness.known_issues import expect_known_issue
from harness.posix import expect_errno, open_descriptor, requires_root
from test_asynchronous_writes import advances_position, open_without_ownership
from test_killed_callers import EXPIRY_SECONDS, Job

pytestmark = [requires_root, requires_x86_64]


def advances_position_of_extension(mounts):
    """An extending write is synchronous, so this does not depend on the mount's probe."""
    with open_without_ownership(mounts, os.O_RDWR | os.O_DIRECT) as descriptor:
        assert write_with_ring(descriptor, b".", FILE_POSITION) == 1
        return os.lseek(descriptor, 0, os.SEEK_CUR) == 1


@pytest.fixture(params=[True, False], ids=["probed", "asynchronous"])
def is_asynchronous(request, cluster, mounts):
    """Whether the mount has FUSE_ASYNC_DIO, with which the fixture's tests are known issues."""
    is_synchronous = request.param and advances_position_of_extension(mounts)
    if not request.param:
        cluster.run_cluster_command("stop", "host-0")
        call_without_io_uring(cluster.start, "host-0")
    return not is_synchronous


def expect_asynchronous_issue(is_asynchronous):
    return expect_known_issue("direct I/O is asynchronous", is_race=True, applies=is_asynchronous)


@pytest.mark.kernel
def test_probe_matches_the_kernel(mounts):
    expected = advances_position_of_extension(mounts)
    assert advances_position(mounts, os.O_RDWR | os.O_DIRECT) == expected


def test_explicit_offset_works_beside_a_registered_write_of_equal_size(mounts, is_asynchronous):
    (mounts[1] / "file").write_bytes(bytes(16))
    with (
        open_without_ownership(mounts, os.O_RDWR) as descriptor,
        open_descriptor(os.devnull, os.O_WRONLY) as log,
        open_ring(log) as run_request,
    ):
        run_request(IORING_OP_WRITE, 0, b"record", FILE_POSITION, IOSQE_FIXED_FILE)
        with expect_asynchronous_issue(is_asynchronous):
            for _ in range(2):
                assert run_request(IORING_OP_WRITE, descriptor, b"header", 0) == 6


@pytest.mark.kernel
def test_aligned_direct_overwrite_works_beside_a_registered_write_of_equal_size(
    mounts, is_asynchronous
):
    (mounts[1] / "file").write_bytes(bytes(2 * PAGESIZE))
    with (
        open_without_ownership(mounts, os.O_RDWR | os.O_DIRECT) as descriptor,
        open_descriptor(os.devnull, os.O_WRONLY) as log,
        open_ring(log) as run_request,
    ):
        run_request(IORING_OP_WRITE, 0, bytes(PAGESIZE), FILE_POSITION, IOSQE_FIXED_FILE)
        assert run_request(IORING_OP_WRITE, descriptor, b"a" * PAGESIZE, 0) == PAGESIZE
        result = run_request(IORING_OP_WRITE, descriptor, b"b" * PAGESIZE, 0)
        assert result in (PAGESIZE, -errno.ESPIPE)
        with expect_asynchronous_issue(is_asynchronous):
            assert result == PAGESIZE
    assert (mounts[1] / "file").read_bytes() == b"b" * PAGESIZE + bytes(PAGESIZE)


@pytest.mark.kernel
@pytest.mark.usefixtures("direct_io_mode")
@pytest.mark.parametrize(("file_size", "size"), [(0, PAGESIZE), (2 * MIB, 3 * MIB)])
def test_aligned_direct_extension_at_the_position_is_not_overwritten(mounts, file_size, size):
    """ext4 advances the position after an extension, so programs may depend on that."""
    (mounts[1] / "file").write_bytes(bytes(file_size))
    with open_without_ownership(mounts, os.O_RDWR | os.O_DIRECT) as descriptor:
        assert write_with_ring(descriptor, b"a" * size, FILE_POSITION) == size
        is_advanced = os.lseek(descriptor, 0, os.SEEK_CUR) == size
        result = write_with_ring(descriptor, b"b" * PAGESIZE, FILE_POSITION)
    assert result == (PAGESIZE if is_advanced else -errno.ESPIPE)
    assert ((mounts[1] / "file").read_bytes() == b"a" * size + b"b" * max(result, 0)) is True


@pytest.mark.parametrize("direct_io_mode", ["asynchronous"])
def test_aligned_direct_overwrite_at_the_position_is_not_overwritten(mounts, direct_io_mode):
    (mounts[1] / "file").write_bytes(bytes(2 * PAGESIZE))
    with open_without_ownership(mounts, os.O_RDWR | os.O_DIRECT) as descriptor:
        assert write_with_ring(descriptor, b"a" * PAGESIZE, FILE_POSITION) == PAGESIZE
        result = write_with_ring(descriptor, b"b" * PAGESIZE, FILE_POSITION)
    assert result in (PAGESIZE, -errno.ESPIPE)
    assert (mounts[1] / "file").read_bytes().count(b"a") == PAGESIZE


@pytest.mark.kernel
@pytest.mark.usefixtures("direct_io_mode")
def test_aligned_direct_overwrite_of_a_registered_file_is_not_overwritten(mounts):
    """The queue also has an entry whose explicit offset equals the position."""
    (mounts[1] / "file").write_bytes(bytes(2 * PAGESIZE))
    with (
        open_without_ownership(mounts, os.O_RDWR | os.O_DIRECT) as descriptor,
        open_ring(descriptor) as run_request,
    ):
        results = [
            run_request(IORING_OP_WRITE, 0, byte * PAGESIZE, offset, IOSQE_FIXED_FILE)
            for byte, offset in [(b"h", 0), (b"a", FILE_POSITION), (b"b", FILE_POSITION)]
        ]
    assert results in ([PAGESIZE] * 3, [PAGESIZE, PAGESIZE, -errno.ESPIPE])
    assert (mounts[1] / "file").read_bytes().count(b"a") == PAGESIZE


@pytest.mark.kernel
@pytest.mark.usefixtures("direct_io_mode")
@pytest.mark.parametrize("size", [PAGESIZE, 2 * MIB])
def test_aligned_direct_read_at_the_position_repeats_no_bytes(mounts, size):
    (mounts[1] / "file").write_bytes(b"a" * size + b"b" * size)
    with open_without_ownership(mounts, os.O_RDWR | os.O_DIRECT) as descriptor:
        assert read_with_ring(descriptor, size, FILE_POSITION).count(b"a") == size
        is_advanced = os.lseek(descriptor, 0, os.SEEK_CUR) == size
        with contextlib.nullcontext() if is_advanced else expect_errno(errno.ESPIPE):
            assert read_with_ring(descriptor, size, FILE_POSITION).count(b"b") == size


def test_unrelated_descriptors_do_not_slow_ring_writes(mounts, is_asynchronous):
    def measure_write_seconds():
        with open_ring() as run_request:
            timer = timeit.Timer(lambda: run_request(IORING_OP_WRITE, descriptor, b"record", 8))
            return min(timer.repeat(repeat=8, number=1))

    baseline_seconds, loaded_seconds = [], []
    with open_without_ownership(mounts, os.O_RDWR) as descriptor:
        for _ in range(10):
            baseline_seconds.append(measure_write_seconds())
            with contextlib.ExitStack() as stack:
                for _ in range(500):
                    stack.enter_context(open_descriptor(os.devnull, os.O_RDONLY))
                loaded_seconds.append(measure_write_seconds())
    with expect_asynchronous_issue(is_asynchronous):
        assert min(loaded_seconds) < 3 * min(baseline_seconds)


@pytest.mark.usefixtures("direct_io_mode")
def test_write_to_a_registered_file_does_not_outlast_its_process(mounts):
    setup = f"""
import sys, threading; sys.path = {sys.path!r}
from harness.async_io import *
file = os.open('file', os.O_RDWR | os.O_DIRECT)
ring = open_ring(file)
run_request = ring.__enter__()
os.close(file)"""
    call = """threading.Timer(0.5, os._exit, [0]).start()
run_request(IORING_OP_WRITE, 0, b'ended', 0, IOSQE_FIXED_FILE)"""
    with contextlib.ExitStack() as stack:
        with open(mounts[1] / "file", "wb", buffering=0) as owner:
            owner.write(b"first")
            job = stack.enter_context(Job(mounts[0], setup, call))
            job.start_call()
            assert job.wait(timeout=20) == 0
            os.pwrite(owner.fileno(), b"later", 0)
        time.sleep(EXPIRY_SECONDS)
    assert (mounts[1] / "file").read_bytes() == b"later"


@pytest.mark.usefixtures("direct_io_mode")
def test_nonblocking_ring_read_repeats_no_bytes(mounts):
    is_advanced = advances_position(mounts)
    (mounts[1] / "file").write_bytes(b"first,second")
    with open_without_ownership(mounts, os.O_RDWR | os.O_NONBLOCK) as descriptor:
        assert read_with_ring(descriptor, 6, FILE_POSITION) == b"first,"
        if is_advanced:
            assert read_with_ring(descriptor, 6, FILE_POSITION) == b"second"
        else:
            with expect_errno(errno.ESPIPE):
                read_with_ring(descriptor, 6, FILE_POSITION)
