"""A host follows another host's changes while a cached write waits for the ownership."""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.posix import open_descriptor
from test_kernel_size import hold_lock, open_on_each_host


def test_waiting_cached_write_delays_no_stat(start_cluster):
    cluster = start_cluster(write_wait="3s")
    mounts = [cluster.get_mount(index) for index in range(2)]
    with (
        open_on_each_host(mounts, os.O_RDWR) as (local, remote),
        hold_lock(remote),
        ThreadPoolExecutor() as executor,
    ):
        os.write(remote, b"old ")
        executor.submit(os.pwrite, local, b"x", 0)
        time.sleep(0.3)
        os.write(remote, b"new")
        assert executor.submit(os.stat, mounts[0] / "log").result(timeout=1.5).st_size == 7


def test_growth_beside_a_waiting_write_has_a_thread_limit(cluster, mounts):
    task_directory = f"/proc/{cluster.list_targets()['host-0']['pid']}/task"
    max_thread_count = len(os.listdir(task_directory)) + 64
    size = 0
    with open_on_each_host(mounts, os.O_RDWR) as (local, remote), ThreadPoolExecutor() as executor:
        for _ in range(2):  # The second iteration needs the threads that the first has released.
            with hold_lock(remote):
                size += os.write(remote, b"nnnn")
                initial_size = size
                write = executor.submit(os.pwrite, local, b"x", 1)
                time.sleep(0.3)
                while size < initial_size + 200:
                    size += os.write(remote, b"n")
                    stat = executor.submit(os.stat, mounts[0] / "log")
                    if size > initial_size + 16 and wait([stat], timeout=1).not_done:
                        break
                    assert stat.result(timeout=10).st_size == size
                assert len(os.listdir(task_directory)) <= max_thread_count
            assert write.result() == 1
            assert stat.result().st_size == size
            assert os.pread(local, 1000, 0) == b"nx".ljust(size, b"n")


@pytest.mark.kernel
def test_waiting_cached_write_succeeds_after_repeated_growth(mounts):
    with open_on_each_host(mounts, os.O_RDWR) as (local, remote), ThreadPoolExecutor() as executor:
        with hold_lock(remote):
            os.write(remote, b"old ")
            write = executor.submit(os.pwrite, local, b"x", 0)
            time.sleep(0.3)
            for size in (7, 10):
                os.write(remote, b"new")
                assert (mounts[0] / "log").stat().st_size == size
            assert not write.done()
        assert write.result() == 1
        assert os.pread(local, 100, 0) == b"xld newnew"


@pytest.mark.parametrize("is_cached", [False, True], ids=["locked_page", "cached_page"])
@pytest.mark.parametrize("call_flags", [0, os.RWF_APPEND], ids=["overwrite", "append_flag"])
def test_waiting_cached_write_delays_no_read_of_other_pages(mounts, is_cached, call_flags):
    content = bytearray(b"o" * 100)
    with open_on_each_host(mounts, os.O_RDWR) as (local, remote), ThreadPoolExecutor() as executor:
        with hold_lock(remote):
            os.write(remote, content)
            assert os.fstat(local).st_size == len(content)
            if is_cached:
                assert os.pread(local, len(content), 0) == content
            write = executor.submit(os.pwritev, local, [b"LOCAL"], 1, call_flags)
            time.sleep(0.3)
            for size in (9000, 9000, 20_000):
                content = bytearray(os.urandom(size))
                os.pwrite(remote, content, 0)
                with open_descriptor(mounts[0] / "log", os.O_RDONLY) as reader:
                    assert os.pread(reader, size, mmap.PAGESIZE) == content[mmap.PAGESIZE :]
            assert not write.done()
        assert write.result() == 5
        offset = len(content) if call_flags else 1
        content[offset : offset + 5] = b"LOCAL"
        assert os.pread(local, 30_000, 0) == (mounts[1] / "log").read_bytes() == content
