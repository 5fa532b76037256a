"""Reads that wait for a slow link or a paused node."""

import fcntl
import mmap
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import MIB
from harness.posix import open_descriptor


def test_a_sequential_read_keeps_up_with_a_slow_link(start_cluster):
    cluster = start_cluster(fault_injection=True)
    (cluster.get_mount(1) / "image").write_bytes(os.urandom(32 << 20))
    cluster.drain(1)
    cluster.partition("host-0", rate="1MiB")
    command = ["cat", cluster.get_mount(0) / "image"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as reader:
        try:
            assert reader.wait(40) == 0
        finally:
            cluster.kill("host-0")


@pytest.mark.usefixtures("direct_io_mode")
def test_a_stalled_direct_read_delays_no_local_read(start_cluster):
    cluster = start_cluster(nodes=1)
    block = os.urandom(4 << 20)
    (cluster.get_mount(1) / "image").write_bytes(block * 96)
    cluster.drain(1)
    with (
        open_descriptor(cluster.get_mount(0) / "local", os.O_RDWR | os.O_CREAT) as local,
        open_descriptor(cluster.get_mount(0) / "image", os.O_RDONLY | os.O_DIRECT) as image,
        ThreadPoolExecutor(2) as pool,
    ):
        os.preadv(image, [mmap.mmap(-1, 4096)], 0)
        cluster.pause("node-0")
        try:
            os.write(local, block[::-1])
            os.posix_fadvise(local, 0, 0, os.POSIX_FADV_DONTNEED)
            pool.submit(os.preadv, image, [mmap.mmap(-1, 96 * len(block))], 0)
            time.sleep(1)
            pool.submit(os.pread, local, len(block), 0).result(3)
        finally:
            cluster.resume("node-0")


def test_readahead_does_not_keep_the_ownership_of_a_closed_file(start_cluster):
    cluster = start_cluster(fault_injection=True)
    remote_path = cluster.get_mount(1) / "image"
    remote_path.write_bytes(os.urandom(16 * MIB))
    cluster.drain(1)
    cluster.partition("host-0", rate="1MiB")
    script = 'dd bs=128K count=32 of=/dev/null <>"$0"'
    with subprocess.Popen(["sh", "-c", script, cluster.get_mount(0) / "image"]) as reader:
        try:
            reader.wait(30)
            start_time = time.monotonic()
            os.link(remote_path, f"{remote_path}.link")
            assert time.monotonic() - start_time < 2
        finally:
            cluster.kill("host-0")


def test_readahead_does_not_keep_the_flock_of_a_closed_file(start_cluster):
    cluster = start_cluster(nodes=1, fault_injection=True)
    (cluster.get_mount(1) / "image").write_bytes(os.urandom(8 * MIB))
    cluster.drain(1)
    cluster.partition("host-0", rate="256KiB")
    with open_descriptor(cluster.get_mount(0) / "image", os.O_RDONLY) as local:
        fcntl.flock(local, fcntl.LOCK_SH)
        os.posix_fadvise(local, 0, 0, os.POSIX_FADV_WILLNEED)
    start_time = time.monotonic()
    with open_descriptor(cluster.get_mount(1) / "image", os.O_RDONLY) as remote:
        fcntl.flock(remote, fcntl.LOCK_EX)
    assert time.monotonic() - start_time < 5


@pytest.mark.kernel
@pytest.mark.parametrize("call", ["read", "mmap", "sendfile"])
def test_the_close_of_a_duplicate_fails_no_waiting_read(start_cluster, tmp_path, call):
    cluster = start_cluster(nodes=1)
    content = os.urandom(2 * MIB)
    (cluster.get_mount(1) / "image").write_bytes(os.urandom(MIB) + content)
    cluster.drain(1)
    with (
        open_descriptor(cluster.get_mount(0) / "image", os.O_RDWR) as image,
        open_descriptor(tmp_path / "copy", os.O_WRONLY | os.O_CREAT) as copy,
        mmap.mmap(image, len(content), prot=mmap.PROT_READ, offset=MIB) as mapping,
        ThreadPoolExecutor(1) as pool,
    ):
        copy_functions = {
            "read": lambda: os.write(copy, os.pread(image, len(content), MIB)),
            "mmap": lambda: os.write(copy, mapping),
            "sendfile": lambda: os.sendfile(copy, image, MIB, len(content)),
        }
        os.pread(image, 1, 0)
        cluster.pause("node-0")
        try:
            byte_count = pool.submit(copy_functions[call])
            for _ in range(8):
                time.sleep(0.2)
                os.close(os.dup(image))
            assert not byte_count.done()
        finally:
            cluster.resume("node-0")
        assert byte_count.result() == len(content)
    assert (tmp_path / "copy").read_bytes() == content
