"""Writes that wait delay no request for other files."""

import concurrent.futures
import contextlib
import mmap
import os
import subprocess
import time

import pytest

from harness.async_io import requires_x86_64, write_with_aio
from harness.posix import open_descriptor, open_yielding_descriptor

PAGE_SIZE = 4096
WRITE_COUNT = 100
CONTENT = b"unrelated" * 100_000  # A congested kernel reads a small file without a background slot.


@pytest.fixture
def executor():
    with concurrent.futures.ThreadPoolExecutor(WRITE_COUNT + 1) as executor:
        yield executor


def assert_unrelated_read_ends(executor, mount):
    time.sleep(1)  # The writes reach the mount.
    assert executor.submit((mount / "unrelated").read_bytes).result(timeout=10) == CONTENT


def create_files(mount):
    (mount / "unrelated").write_bytes(CONTENT)
    (mount / "image").write_bytes(b"." * 2 * WRITE_COUNT * PAGE_SIZE)


@requires_x86_64
@pytest.mark.usefixtures("direct_io_mode")
def test_waiting_aio_writes_delay_no_other_file(mounts, executor):
    create_files(mounts[1])
    offsets = range(0, WRITE_COUNT * PAGE_SIZE, PAGE_SIZE)
    with contextlib.ExitStack() as stack:
        with open_descriptor(mounts[1] / "image", os.O_RDWR):
            flags = os.O_RDWR | os.O_DIRECT
            image = stack.enter_context(open_descriptor(mounts[0] / "image", flags))
            results = executor.map(lambda offset: write_with_aio(image, b"x", offset), offsets)
            assert_unrelated_read_ends(executor, mounts[0])
        assert list(results) == WRITE_COUNT * [1]


def test_waiting_writebacks_delay_no_other_file(mounts, executor):
    create_files(mounts[1])
    with open_yielding_descriptor(mounts[0] / "image") as image, mmap.mmap(image, 0) as mapping:
        with open_descriptor(mounts[1] / "image", os.O_RDWR):
            # Pages that are not adjacent need a request each.
            mapping[:: 2 * PAGE_SIZE] = WRITE_COUNT * b"x"
            sync = executor.submit(os.fsync, image)
            assert_unrelated_read_ends(executor, mounts[0])
            assert not sync.done()
        sync.result()
    assert (mounts[1] / "image").read_bytes().count(b"x") == WRITE_COUNT


@pytest.mark.usefixtures("direct_io_mode")
def test_closed_file_is_released_beside_many_direct_writes(start_cluster):
    cluster = start_cluster(nodes=1, hosts=2, fault_injection=True, journal_size="8MiB")
    image, path = cluster.get_mount(0) / "image", cluster.get_mount(0) / "file"
    command = ["fio", "--name=image", f"--filename={image}", "--size=1G", "--rw=write", "--bs=1M"]
    command += ["--direct=1", "--ioengine=libaio", "--iodepth=256", "--refill_buffers", "--thread"]
    cluster.partition("host-0", rate="20MB")
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as writer:
        try:
            with open(path, "wb", buffering=0) as file:
                file.write(b"content")
                os.fsync(file.fileno())
                time.sleep(2)
            with open(cluster.get_mount(1) / "file", "r+b") as file:
                mmap.mmap(file.fileno(), 0).close()
        finally:
            writer.kill()
            cluster.heal("host-0")
