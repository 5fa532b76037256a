"""Open gaps of cached writes (docs/semantics.md, "Known gaps")."""

import ctypes
import errno
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.async_io import FILE_POSITION, requires_x86_64, write_with_ring
from harness.commands import wait_until
from harness.files import MIB, generate_blocks, write_file
from harness.posix import expect_errno, open_descriptor, open_yielding_descriptor, requires_root
from test_asynchronous_writes import open_without_ownership
from test_cached_appends import delay_write
from test_kernel_size import RWF_NOAPPEND, hold_lock, open_on_each_host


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


@pytest.mark.xfail(reason="a writeback can precede the request of a cached write", strict=False)
def test_writeback_does_not_store_a_write_that_is_refused_later(start_cluster):
    cluster = start_cluster(hosts=3, node_capacity="128MiB", journal_size="8MiB")
    path = cluster.get_mount(0) / "file"
    content = b"o" * 2 * mmap.PAGESIZE
    path.write_bytes(content)
    with open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        assert mapping[:] == content
        with delay_write(cluster, descriptor, b"X", prefix="X" * mmap.PAGESIZE) as writer:
            wait_until(lambda: mapping[:1] == b"X")
            mapping[:1] = b"o"
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)  # Starts the writeback.
            with expect_errno(errno.ENOSPC):
                write_file(path.with_name("filler"), generate_blocks(512 * MIB))
        assert writer.returncode != 0
    assert path.read_bytes() == content


@requires_root
@pytest.mark.xfail(reason="FUSE does not report RWF_NOAPPEND", strict=False)
def test_hidden_write_can_override_the_append_flag_at_an_outdated_size(cluster, mounts):
    with (
        cluster.mount_in_pid_namespace() as mount,
        open_on_each_host([mount, mounts[1]], os.O_RDWR | os.O_APPEND) as (local, remote),
    ):
        os.write(local, b"header, ")
        os.write(remote, b"body")
        os.pwritev(local, [b"BODY"], 8, RWF_NOAPPEND)
    assert (mounts[1] / "log").read_bytes() == b"header, BODY"


@requires_root
@requires_x86_64
@pytest.mark.xfail(reason="io_uring does not advance the position of a direct handle", strict=False)
def test_hidden_ring_write_at_the_position_overwrites_nothing(cluster, mounts):
    (mounts[1] / "file").write_bytes(bytes(12))
    with (
        cluster.mount_in_pid_namespace() as mount,
        open_without_ownership([mount, mounts[1]], os.O_RDWR) as descriptor,
    ):
        for record in (b"first,", b"second"):
            write_with_ring(descriptor, record, FILE_POSITION)
        assert (mounts[1] / "file").read_bytes().startswith(b"first,")


@pytest.mark.xfail(reason="growth needs the inode lock, which a cached write keeps", strict=False)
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


@pytest.mark.xfail(reason="the kernel accepts no lower size during a cached append", strict=False)
def test_append_flag_needs_one_repetition_after_a_remote_truncation(mounts):
    libc = ctypes.CDLL(None)  # os.pwritev would repeat the call after EINTR.
    record = ctypes.create_string_buffer(b"new")
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(record), 3)
    with open_on_each_host(mounts, os.O_RDWR) as (local, remote):
        os.write(local, b"old content")
        os.ftruncate(remote, 3)
        arguments = (local, vector, 1, ctypes.c_long(0), os.RWF_APPEND)
        assert any(libc.pwritev2(*arguments) == 3 for _ in range(2))
